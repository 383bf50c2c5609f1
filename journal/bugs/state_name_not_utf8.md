# State under a name that was not UTF-8 was saved, and then not found

**How it showed.** An independent review named state after a binary key. With no fault, `Load` returned nil for half of the names, and the job committed.

**Cause.** The names are the keys of a JSON object, in the checkpoint and in the next round's start.

**Fix.** `Save`, `SaveLarge`, `Milestone`, `Resume` and `Load` pass the name through `wire.Escape`.

**Test.** `TestStateMayHaveANameOfAnyBytes`.

**Cost.** None.
