# A publisher that wakes after a restore blocks the restored job

A coordinator that was frozen as it published made files visible in a location that had been restored meanwhile, and the job's command was then refused.

**Found by.** An independent test of the log's chain and of standbys. 08eb69c1 has it too.

**Cause.** `Publish` moves files by their names, which a restore gives back. The next command calls a visible file foreign if its log has no commit, even if a saved round names it.

**Open.** No fix has been tried yet. A resume could accept the files that its own saved rounds name.

**Test.** [Its script](../../test/known/testdata/slow/frozen-publisher-blocks-a-restored-job.py) is expected to fail. `make known` runs it.
