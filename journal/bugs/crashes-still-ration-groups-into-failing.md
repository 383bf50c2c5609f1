# After a crash, a `GROUP BY` with values of many megabytes can fail

One crash of a worker failed a query whose groups each held 8 MB, though it fitted its workers of 256 MiB.

**Found by.** An independent test of [the fix for a single group](one-crash-rations-a-job-into-failing.md). 08eb69c1 answers this query.

**Cause.** [After a crash the job is planned for less memory](../smaller-before-again.md), so the groups are spilled. A spilled row of that size is too large to be read back. That fails in a worker, and the ration grows again only for the planner's own errors.

A relative showed as we wrote the test. Under a ration, the answers for a heavy key no longer fit a lookup, so the step turned to a shuffle. That has room only for smaller rows, and refused one of 9 MB.

**Fix.** A ration must not subject a row to a limit that it would not have met.

- Under a ration, no spooled row is refused for its size. The first plan would have held and sent it unchecked.
- While the ration can still grow, no input's rows are shuffled unless that was asked for, and a join does not swap its tables. If a key then has no room, the ration grows.
- A worker reports that it has spooled a row that may be too large to send. From then on spooled rows are only looked up, with or without a ration.

**Rejected.** Undoing the ration: many more jobs would die three times of one plan. Having the worker report the row as a shortage: by then the spill is done, and the row is too large to read back with any ration. The job would have had to keep its plan from before the crash, and go back to it.

**Wrong guess.** The first tests allowed 30 rounds, and took the job for going round in circles. Parting three large groups by their hashes takes more than that.

**Cost.** After a crash, a step may use a lookup where a shuffle is quicker. A spooled row that really is too large then kills its worker, where it was refused. Either way the job asks for more memory.

**Test.** `TestLargeGroupsThatAreSpilledAfterACrashAreReadBack` and `TestACrashDoesNotSendARowOnItsWayThatIsTooLargeForThat`. `make memory` runs [the script](../../test/memory/testdata/crashes-still-ration-groups-into-failing.py), which aborts real workers.
