# A job waited for a silent store for more than twice its `--round-timeout`

**How it showed.** An independent review had a worker die while the store was silent for good. With `--round-timeout 90s` the job failed after 214 s.

**Cause.** A coordinator that gets no answer resigns, and its successors cannot take charge, so none of them watches the timeout. The command did, but it counted from the first
resignation, not from the last saved round, and looked only when another resigned, which takes over a minute.

**Fix.** While coordinators wait for the store, the command fails the job once the timeout has passed since the last round was saved or given up. It counts ticks, so a pause of its own does not count. By hand, such a job now failed after 93 s.

**Test.** `TestASilentStoreIsWaitedForOnlyUntilTheRoundTimesOut` in `internal/platform/submit`.

**Cost.** A silence that outlasts the timeout fails the job, as 503s always did. The round's time before the silence counts: with a death 22 s into a round, 100 s of silence fail a job with `--round-timeout 110s`, which used to finish. It can be resumed.

**Review.** The count could include time that was not the round's: an earlier round, if its coordinator was lost before it told of the save, or the publishing of a resumed job.
Such a job failed at once in a silence that it should have outlasted. The count now begins again at each takeover, and otherwise runs only in a round or while the store is awaited.
So a takeover can put the failure off by up to one timeout, as it does for the coordinator itself. The test is `TestTimeThatWasNotTheRoundsDoesNotShortenAWaitForTheStore`.

**Tries that failed.** The rule was applied after any resignation. But a save that got no answer may be in the log. With `--round-timeout 110s`, a round of 22 s whose save landed just as
the store fell silent for 100 s then failed its job with "no round was saved", and now succeeds. So such a successor has its minute of tries again, even if the timeout ends meanwhile:
in a silence that never ended, a job with `--round-timeout 90s` failed after 149 s. The test is `TestARoundWhoseSaveGotNoAnswerIsNotTakenForUnsaved`.

**Since then.** A coordinator that has workers [stays in charge through a silence](../giving-up.md) and sees the timeout itself, so the command's count has gone. One without workers still resigns after a minute, and its successor then waits for one timeout.
