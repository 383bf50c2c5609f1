# Workers that reached their lifetime in a long outage of the store failed the job

**How it showed.** An independent review took the store away for 130 s from workers that lived for less. The job failed, although [a death in such an outage](death-in-a-long-outage.md) is waited out.

**Cause.** A round that outlasts its workers is planned again, which is a redo in the log. Only an entry that bars workers waited for the store. So a death under `--recovery round` failed the job too.

**Fix.** Every entry but a save waits in the same way, whether the store refuses or is silent. As before, it gets only three tries once workers have failed in the round.

**Test.** `TestARedoForWorkersThatEndedWaitsForTheStoreAsTheirEntryWould`. By hand, a job with `--lifetime 20s` finished after 130 s of 503s, and after 130 s of silence.

**Cost.** If the store never comes back, such a job fails at `--round-timeout`, and not after a minute or two.

**Review.** A rollback waits too. By hand, one finished after 100 s of 503s and after 130 s of silence, and failed for the store's sake when that never came back.
With `--round-timeout 90s` that took 95 s of 503s, and 214 s of silence, which [has been mended](silent-store-outlasts-the-round-timeout.md).
