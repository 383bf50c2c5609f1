# Changing what one Load returned changed what another would

**How it showed.** An independent review saved one slice under two names, and changed what it loaded under one. The other changed too, but only on the worker that had saved.

**Cause.** The worker's cache kept the caller's own slice, with its spare capacity, and `Load` handed it back. For the same reason, state saved as nil was nil there and empty on a replacement.

**Fix.** The cache holds copies, and the upload reads the copy. They may take a sixteenth of the worker's memory; other state is loaded from the store. State that is not copied is hashed before `Save` returns and again after its upload, and the job fails if the step has changed it. A step also gets its own copy of the arguments in each round, and `Report` copies.

**Test.** `TestWhatIsLoadedSharesNoMemoryWithWhatWasSaved`, `TestStateIsLoadedAsItWasSavedAlsoIfTheStepReusesItsBuffer`, `TestStateThatChangesDuringItsUploadFailsTheStepUnlessItWasCopied`.

**Cost.** One copy of small state, and one more hash of all state. State over a sixteenth of the memory is read from the store in the next round, also by the worker that saved it. To copy that too would double a state that fills the program's share.
