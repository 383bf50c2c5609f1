# A store that lists only folders gave status 1 if its location had had a job

A job on a store like S3 Express failed with status 1, on which a schedule tries again, unless it was the first job in its location.

**Who found it.** CI, in which `TestAStoreThatCannotWorkIsNamed` failed once after many passes.

**How it showed.** The message was the right one, and the status was 1 in place of 2.

**Cause.** Only the sweep before a location's first claim made a refusal of `store.ErrOnlyFolders`. Every other listing passed it on as a plain error. The test met this by chance: all of its buckets' names lead to one bucket, it takes its stores in a map's order, and the job that is refused for Ceph's fault sometimes writes its claim first.

**Fix.** `control.FailureOf` makes a refusal of that error, whichever listing has shown it, and `Begin` no longer does.

**Wrong guesses.** The log had "Bad Gateway" beside the failure, so I first suspected that an outage had turned the refusal into a failure. Those lines were another test's. I then meant to move the refusal into `sweep`, but the new test failed in a third place, the listing of the earlier job's mark in `Submit`.

**Cost.** None.

**Test.** The last line of `TestAStoreThatCannotWorkIsNamed` in test/stores, which overwrites an output through such a store.
