# The lab's faults raced with each other

Faults on one event were injected in any order, and the last events of a killed process could use up a fault, which then hit nobody.

**Found by** reading the lab and every fault run for demands that a legal schedule can break. Neither was seen in a run.

**Cause.** Each fault had a goroutine of its own. `forgotten-in-a-takeover` needs the coordinator to die before a worker does. And a worker can write `shuffled` a millisecond after `began`, so a fault on the first
`shuffled` could be aimed at the worker that a fault on the first `began` had killed.

**Fix.** A fault with no delay is injected before its writer's next event is read, in the order of the schedule. A fault for the writer passes over the events of one that has been killed.

**What is left.** The job does not wait for the lab. A fault on one of a job's last events is now recorded even if its victim has just exited, so such a run passes and proves less.

**Cost.** A process's events wait while its faults are injected.

**Tests.** `TestTheFaultsOfAnEventAreInjectedInOrderBeforeTheNextIsRead` and `TestTheLastEventsOfAKilledProcessUseUpNoFaultForTheirWriter`.
