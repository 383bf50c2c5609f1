# An open pass outlasted its workers

A sort on workers that live 6 s failed with "round 6 outlasted its workers 4 times", in three runs of six. 0.1.0 finishes it. No row was wrong.

**Who found it.** `make memory`, in its first run since work counts [by the piece](../work-by-the-piece.md).

**Cause.** A round ends shortly before its workers' lives do, if anything has counted. Here all rows go to one bucket, so the empty buckets counted and the full one did not.
That leaves the pass open, and an open pass cannot be cut anew, since some buckets have it. The planner gave each try fewer buckets, which did not help the full one.
Before, such a round was not saved, and was planned again with fewer rows.

**Fix.** A step already divided its set at the last try but one, if writing a few buckets was too long. It now does so too if giving them an open pass is. Six runs of six finished.

**Left.** That holds for steps that write their buckets: sorts, groups, and joins that give the held table's unmatched rows. A shuffle's pass of probe rows, or the build of another join,
that one bucket cannot take in a whole life would still fail the job, which asks for a longer lifetime. We have not seen that happen.

**Test.** `TestASetIsDividedIfABucketsOpenPassOutlastsAWorker`.
