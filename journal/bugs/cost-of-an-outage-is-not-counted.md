# What workers cost during an outage of the store was neither reported nor held to `--max-cost`

**How it showed.** An independent review took the store away for 130 s from two workers that lived for 20 s. They cost about $0.035. The report said $0.0079 if the store refused, and $0.000058 if it was silent.

**Cause.** There were three. A coordinator that resigned took with it all that it had not logged. A successor that waited for the log to bar its predecessor was not counted, as it sends no heartbeats.
And the limit was checked only while a round was running: not while a redo waited for the store, the program planned, or a new coordinator waited for workers. Each can last until `--round-timeout`.

**Fix.** A coordinator's progress events carry the usage. The command keeps the highest, tells the next coordinator, and puts it into a report that lacks it.
Whatever the log does not have is taken as that of living workers, so one that comes back is not counted twice. Waiting workers are counted like spares. The limit holds at all times before the commit, except while a save is being written.

**Test.** `TestWhatACoordinatorCouldNotLogIsCountedOnceByThoseAfterIt`, `TestWhatAJobHasUsedOutlivesItsCoordinators`, `TestWorkersThatWaitForTheLogArePaidFor`, `TestTheWaitOfAWorkerThatCallsAgainIsPaidForOnce`
and `TestTheLimitOnCostHoldsWhileNoRoundIsRunning`. By hand, the job whose store refused was stopped after 51 s by a limit of $0.012.

**Cost.** A progress event is about 400 bytes longer, and so is a takeover's entry.

**What is left** is [usage that nobody was left to tell of](workers-that-nobody-can-tell-of.md).
