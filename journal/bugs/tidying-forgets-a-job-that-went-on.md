# A finished job removed the log that kept it from publishing again, and could then lose its files under `_SUCCESS`

**How it showed.** An independent review read the code, and the simulation of a location showed it. A job has finished in a directory. One with `--overwrite` is refused, goes on all the same, and is paused before it removes `_SUCCESS`.
The first job's standby writes another claim, sees that the other has saved a round, and rightly gives up. The first job's command finds it finished, and tidies. The paused job removes `_SUCCESS`, the command is run again and puts it back,
and the paused job removes the files.

**Cause.** A job that is found finished tidies without [the test of a regained claim](void-claim-comes-to-count-and-hides-a-job.md). That removed the other job's log, and with it the saved round by which the test would have failed.

**Fix.** Working files are removed only if the test passes.

**Test.** `TestAFinishedJobDoesNotTidyAwayThatARefusedJobHasGoneOn` in `internal/location`. `TestNoChainOfRefusedJobsThatGoOnTakesAFileFromUnderSuccess` found it too, in 4 of 8,000 stories in a directory.

**Cost.** If the test fails, the working files stay until the next job finishes there.
