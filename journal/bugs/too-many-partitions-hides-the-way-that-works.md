# Too many partitions hide the way that works

A query with 5,000 partitions fails and advises fewer, though it writes them all with an `ORDER BY`.

**Found by** an independent test of queries.

**Cause.** The writer's message is the same for a query as for a join, which has no `ORDER BY`. A dry run accepts the command.

**Open.** No fix has been tried. The job could sort by partition then, or the message could say so.

**Test.** `test/known/testdata/slow/too-many-partitions-hides-the-way-that-works.py`, which is expected to fail.
