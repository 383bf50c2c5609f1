# Workers were killed for their memory while they decoded a large footer.

**How it showed.** An independent review joined a file with a footer of 50 MB on workers of 256 MiB. Eleven were killed.

**Cause.** All row groups were decoded at once, into structures several times the footer's size. A worker also kept 64 footers, and read eight ahead, whatever their size.

**Fix.** Row groups are decoded one by one, and that job now succeeds. The planner marks the files whose footers are large for a worker. Those are not read ahead, and only the latest is kept. If they would still fill a worker, the job is refused with a sentence about memory, and so is `verify --workers`.

**Test.** `TestFootersThatWouldFillAWorkerAreRefused` and `TestAFileKnowsTheMemoryThatItsFooterTakes`.

**Cost.** A file whose decoded footer takes over 1/512 of a worker's memory is read column by column, and not fetched ahead.

**Review.** `verify --workers` refused a footer of 25 MiB on workers of 256 MiB, which had checked one of 51 MiB before, and likewise a row group of 2.55 million rows. It now refuses only what needs over seven eighths of a worker: `TestAFooterStopsTheCheckOnlyIfNoWorkerCouldHoldIt`.

Footers that just fitted still killed workers whose partitions were large too: three of 31 MiB, and a build table of 1.5 million rows, on 256 MiB. What footers need beyond an eighth of the worker now comes off the partition's room: `TestALargeFooterTakesRoomFromThePartition`.
