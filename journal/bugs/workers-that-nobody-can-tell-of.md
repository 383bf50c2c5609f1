# A report can leave out workers that were lost with their coordinator, and what they cost

**How it showed.** An independent review of [the count of replacements](replacements-before-the-first-save-are-not-counted.md) and [that of the cost](cost-of-an-outage-is-not-counted.md) found what both leave out. The output is exact.

**Cause.** Only a worker's own coordinator hears what it uses. The command passes that on to the next that it starts, but a standby, and a command that resumes the job, have only the log or a stored report, and the survivors.
And nobody hears a worker that ends while there is no coordinator, which is for up to 30 s.

**Open.** If the store is away and all who knew are lost, no record can exist. Otherwise it would take an entry before each admission, the first ones too, and more entries all through each round.
An estimate could stop a job that is within its `--max-cost`. `TestGapAStandbyCountsNothingOfWorkersThatWereLostBeforeTheyWereLogged` shows it.

The same goes for [a handover](handover-lost-with-its-coordinator.md) that was not logged yet.
