# A table of hundreds of columns killed small workers, and the job was not refused.

**How it showed.** An independent review joined 300 columns on workers of 96 MiB, and the job failed after about 20 kills. At b816a44 it had just fitted. 1,000 columns killed workers of 128 MiB too, and 5,000 those of 512 MiB.

**Cause.** What each column takes was not counted. The writer gave it a sparse hash table, a buffer of 10 KiB and pages of 4 KiB at least. The reader gave it 6 KiB of decoders and windows of 16 KiB, also in readers that had not begun, and left the offsets of its dictionary out of the room for pages. Every matcher had all of that. Besides, the source that workers hash to [prove their build](lambda-runs-old-code.md) stayed resident.

**Fix.** A column with under 128 KiB of a row group gets a small, dense dictionary, and its buffers grow as they are needed. The reader shrinks its windows, counts them and each column's other memory against the room for pages, and reads one column at a time if that is full. A wide table has fewer matchers, and in a shuffle, which also fills the replay buffer, buffers of half the size and rounds that send less. A worker gives back the executable's constants before it serves. With under 16 KiB of memory for each column, the job is refused.

**Test.** `TestAWriterOfManyColumnsHoldsAFewTimesItsRowGroup`, `TestAReaderOfManyColumnsKeepsItsWindowsWithinTheRoomForPages`, `TestAPageThatIsLargerThanItsWindowComesInOneRequest`, `TestColumnsThatAloneWouldFillAWorkerAreRefusedUnlessLeftOut`, `TestConstantsThatWereReadOnceDoNotStayResident`, `TestAShuffleOfVeryManyColumnsSendsLessInARound`, and the wide shapes of `TestNoWorkerIsKilledForItsMemory`.

**Cost.** The bound on the whole is tested, not proved. The cost falls on tables with more than one column for each 4 MiB of a worker's memory, and with several matchers on those of over 128 columns. The 300 columns give 161 MB of output at 96 MiB, where they gave 141 at 128 MiB. Such jobs have fewer matchers and make more requests. They can be slow: two workers of 128 MiB on a busy machine took 86 s for 280 MB in 1,000 columns of strings. Partitioning such a table by a column in no order makes row groups of a few rows: 5,000 columns in 20 partitions at 256 MiB wrote over 20 times their input.

**Review.** The limit was 24 KiB at first, which refused a job that had been exact: 12,000 columns on workers of 256 MiB. Before the fix that job failed at 224 MiB, so the limit is now below anything that was seen to work then. At the new limit, those columns are joined without a kill by both plans, as the smaller table, and in partitions.

Wide jobs were also compared with the code before the fix, from 300 to 12,000 columns. The one that fared clearly worse was a shuffle of 300 columns of strings at 256 MiB, which wrote 101 MB in 14 s where it had written 42 in 8 (single runs on a loaded machine). The partitions of 5,000 columns at 256 MiB had failed before.

**Second review.** With 5,000 columns and 4,000 rows at 80 MiB, both plans still lost worker after worker, since 24 MiB of a worker are not for the heap. A heap profile showed what grows with the rows:
the footer of the file being written, the part that waits for upload, and a row group with its pages. A file ended only after its footer had passed its share, which one row group of thousands of columns nearly fills.
It now ends before that, so such tables make up to twice as many files. And a worker no longer copies a schema of which it needs every column.
`TestAFileEndsBeforeItsFooterFillsTheWorker` and `TestSelectingEveryFieldInOrderMakesNoCopy` hold this. The highest peak of two workers, in MiB, from single runs in which none was killed:

| Columns of integers, and memory | Lookup, before and after | Shuffle, before and after |
|---|---|---|
| 2,800 at 64 MiB | 65, 62 | 61, 59 |
| 4,000 at 64 MiB | 70, 63 | 70, 66 |
| 5,000 at 80 MiB (all but the second were stopped after two minutes) | 82, 71 | 85, 76 |

The test of the limit was also seen to fail without it.

**Open.** At 64 MiB, a shuffle of 3,600 columns of strings still reaches 65 MiB, and one of 4,090 reaches 68. A lookup of those has 1 to 4 MiB to spare. The job fails with "check that the round fits a worker's memory",
and can be resumed with more. What is left is spread over twenty places of under 3 MiB each. `wide-table-kills-the-smallest-workers.py` in test/known shows it.

**Tries that failed.** A limit by the heap, not by the memory, was measured and left out, since the number of columns does not tell the jobs apart. At 64 MiB, a table of 3,120 columns and 5 rows is exact, and so is a lookup of more columns than kill a shuffle.

**Closed.** The limit now leaves the smallest workers what they need for themselves, which refuses some tables of a few rows that were exact. `TestNoWorkerIsKilledForItsMemory` has a shape on either side of it. See [the review of spilling](../spilling-reviewed.md).

**Since then** a worker has grown by 2 to 4 MiB, and a shuffle of 3,000 columns of strings, which the limit allows at 64 MiB, loses workers again. [The fifth check](../fifth-independent-check.md#what-make-memory-found) has the measurements.
