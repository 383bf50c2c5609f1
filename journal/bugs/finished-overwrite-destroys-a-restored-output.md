# A job that had finished with `--overwrite` replaced a restored output, without that flag

**How it showed.** An independent tester found it. Job B replaced A's output by mistake, and A's was copied back over it. B's command was then run without `--overwrite`. It made its files again and deleted A's, with status 0. Before that, `status` said that the same command would resume the job.

**Cause.** A resumed job goes by its claim, and the claim's `Overwrite` lasted for ever.

**Fix.** It is good for one replacement. When a job has found nothing in view but its own files, it writes `_lockstep/JOB/overwritten`, and then `_SUCCESS`. After that its command is refused if another output is there, `status` says so, and the job fails if one appears while it runs again. With `--overwrite` the command begins a new job. For a job that an earlier release finished, a report that says "succeeded" counts the same, until a later run writes another.

**Test.** `TestAFinishedOverwriteLeavesARestoredOutputAlone`, `TestAnOutputThatIsRestoredWhileAFinishedOverwriteRunsAgainStays` and `TestAFinishedOverwriteMakesItsOwnOutputAgain`. The simulations now pause a job at up to 110 requests, not 100, so that they still reach its last.

**Review.** A tester of the fix flipped a bit of the job's id in `_SUCCESS`. `status` called that another job's output, though the same command repairs it. `TestStatusDoesNotTakeADamagedSuccessForARestoredOne`.

**Cost.** One write for a job with `--overwrite`, and two reads if it has something to replace. Earlier releases ignore the new key.

**Tries that failed.** None was built. The report alone was rejected: a coordinator can die before it writes one, and the next run replaces it.
