# A yield loses answered calls

A Go program with `Serve` could lose or double work, with status 0, if its job gave its places in the quota back in the middle of a round.

**Who found it.** An independent tester of the core, on real processes.

**How it showed.** A quarter of the tasks of a work queue were done twice, also with `--recovery round`.

**Cause.** Only a death counted as a loss. A yield is a handover, and other handovers happen between attempts.

**Fix.** The loss is noted in `vacate`, the one place where a rank loses its holder, unless that worker was leaving before the attempt began. This also covers a worker that gives way to a later incarnation after a takeover, which had been missed too.

**Cost.** A yield redoes a round that has calls or `--recovery round`.

**Tests.** `TestAHandoverWithinAnAttemptCostsARoundWithCallsOnce` and `TestAWorkerThatGivesWayToALaterOneCostsARoundWithCalls`.
