# An unfinished overwrite deleted a restored output

An `--overwrite` that had failed or was still running deleted an output that was restored meanwhile, even if it was resumed without that flag.

**Found by.** An independent test of backups and restores. Release 08eb69c1 has the bug too.

**Cause.** A claim's right to overwrite was good for any job's output until it was spent. The check for a restore ran only before the claim.

**Fix.** The first entry of the log names the jobs that were in the location when the job began. A file of any other job fails it before it removes anything, and refuses its plain command. With `--overwrite` that command begins a new job.

We first meant to name them in the claim. But that is written before the sweep, and until the sweep a job whose location was emptied can still publish files, which an overwrite must remove.

That left a restore while the job plans, between its first listing and the sweep. So the sweep refuses the job if a whole output has come since that listing.

**Cost.** No request.

**Test.** `TestAnUnfinishedOverwriteLeavesARestoredOutputAlone` and `TestAnOutputThatIsRestoredWhileAnOverwritePlansStays` in `internal/location`.
