# A healthy worker was replaced in a clean run because it had more rows to produce than the others

**How it showed.** An independent review joined a key with many partners on workers with a tenth of a core. Three ranks computed for 12 s after the others had finished, and one was replaced as "far slower".

**Cause.** The rule knew only bytes. Rows that compress well can be produced for a long time before any are uploaded, and a worker that others waited for and that moved no bytes had stalled.

**Fix.** Heartbeats already count the rows produced. A worker that is waited for does not lag while it produces them at half the median worker's rate or more, for two spans in a row.

**Test.** `TestAWorkerThatOnlyHasMoreRowsToProduceIsNotReplaced` in `internal/coordinator/straggler`.

**Review.** Of two workers, the slower was taken for the median, so one that was short of CPU was its own measure and was kept for as long as it produced rows.
The faster of the two in the middle now counts: `TestOneOfTwoWorkersIsReplacedIfItProducesRowsFarMoreSlowly`.

**Cost.** If no other worker has produced a row, one that keeps producing them at a steady rate is its own measure, and only its transfers are judged.

**Tries that failed.** Sparing it from the first such span. A lossy link has those too, and in one recording of 42 it was then never found.

**Since then.** This rule and its tests are [deleted](../one-rule-for-slow-workers.md). A join replaces no worker for being slow.
