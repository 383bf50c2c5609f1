# A takeover listed every exchanged object, and lost its workers

After some minutes of a large job through the store, a new coordinator was still listing the output when the workers gave it up, and their round was lost.

**Found by.** An independent test of the core, with 36,000 planted objects and a second for each page of a listing. A large job may write 315,000 in five minutes.

**Cause.** A takeover began by listing the whole location, though for an unpublished job it looks only at the claims, the log and `_SUCCESS`.

**Fix.** It lists those three. Only if `_SUCCESS` is there does it list the rest, and no worker is waiting then.

**Cost.** Two more requests in a takeover. `status`, a resume and publishing still list everything.

**Test.** `TestATakeoverListsNothingThatWorkersWrite`.
