# A step that reused a batch's memory got a wrong answer if the batch was for its own rank or went through the store

**How it showed.** In a review, a step sent "a" and then "b" from one buffer, which `Send` forbids. The receiver got "bb", and nothing noticed. Over a link, the stream's digest shows such a change.

**Cause.** A batch for the rank itself was handed to its receiver as it was. One for the store was hashed only when its object was put together.

**Fix.** A batch for the rank itself is copied. One for the store is hashed when it is sent, and again as it is in its object. If they differ the attempt has diverged, as over a link, and the third such attempt fails the job with a reason that names the two ranks.

**Test.** `TestABatchToOneselfArrivesAsItWasSent`, `TestABatchThatChangesOnItsWayToTheStoreIsNotDelivered`.

**Cost.** One copy of what a rank sends to itself, and two more hashes of what it sends through the store. To copy that too would double the memory of a step that keeps what it sends.
