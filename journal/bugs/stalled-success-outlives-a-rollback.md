# On versitygw, a `_SUCCESS` from before a rollback could appear over the files that replaced its own

**How it showed.** An independent review stalled the completion of `_SUCCESS` in a model of versitygw. The next coordinator found a file lost, went back a round and published
other files. Then the stalled `_SUCCESS` appeared, and listed files that were gone.

**Cause.** Before it removes withdrawn files, a coordinator destroys every staged `_SUCCESS`. Only an inventory shows one that is being completed, and of an inventory it kept only the files.

**Fix.** It keeps `_SUCCESS` too. That is seen to its end and removed before any file goes.

**Test.** `TestASuccessThatIsStillBeingCompletedDoesNotOutliveARollback` in `internal/location`.

**Cost.** None.
