# `verify --workers` lost its workers to a page that none could hold.

**How it showed.** It was tried on the table of [the long list](long-list-kills-workers.md). Eleven workers of 256 MiB were killed, and the check blamed their ending. Who found it was not recorded.

**Cause.** `verify` decodes a page whole, and keeps sums for a whole row group, without looking at their size.

**Fix.** A worker stops the check, with a sentence about memory, before a page or a row group that alone would take seven eighths of its memory.

**Test.** `TestAPageThatNoWorkerCouldHoldStopsTheCheckAtOnce`.

**Cost.** None.

**Review.** Workers of 64 MiB were killed as they checked 1.5 million rows of unique strings, whose dictionaries had grown. Each read 8 MiB ahead in an input, and as much in the output. A worker now reads at most a 64th of its memory ahead, which costs those under 512 MiB more requests: `TestASmallWorkerReadsLessAhead`.

**Second review.** A page or a row group was still judged alone, though a worker holds one of an input, one of the output, its index and what it has sent. Two tables of 1.4 million rows, each in one row group, killed a worker of 128 to 256 MiB eleven times. Now each of those, and a large footer, is checked before it grows, against what the process is measured to hold, and the check stops with a sentence about memory. Entries are also made and sent 32,768 rows at a time, not for a whole row group, so those tables now pass at 256 MiB. `TestACheckOnWorkersFitsOrAsksForMemory` and `TestAFooterIsJudgedBesideWhatAWorkerHoldsAlready` hold this.

**Third review.** Buffers that wait in a pool outlast one collection, so they were measured as held, and a check that fitted could be refused. The worker now collects again before it refuses: `TestBuffersThatWaitInAPoolAreNotTakenForHeld`.

The measure has a cost: a check that is at the very edge of a worker's memory, and that a replacement might have finished, is now refused. One at 112 MiB, which had passed after a kill, now asks for more. Of six other pairs of tables at 112 MiB, none that had passed is refused, and one passes that had failed.
