# Keys that are heavy in bytes killed workers while they built

**How it showed.** In 3 of about 90 drawn joins whose smaller table had 25 to 55 MB under a few keys, a worker of 96 MiB was killed for its memory in a build round.
All three had rows of 200 kB. Two went on to an exact output after one replacement. The third, with `--exchange store`, lost ten workers and failed. b816a44 loses workers on such tables too.
Larger rows did the same to ordinary workers: with 276 rows of 2 MB under one key, six workers of 512 MiB failed through the store. Who found it was not recorded.

**Cause.** Heap profiles showed two. An exchange through the store bounded what it held by number alone: 8 objects being written, 16 ranges being read, and 64 batches waiting for the program.
A range has 2 MiB or one row, so the ranges alone took 37 MiB of a heap of 58. And rows that outgrew the place that was planned for them were moved to one of the largest size,
beside their frames. If the planned place was nearly that large, they took half as much again as the partition's room.

**Fix.** Each of the three is also held to a receive buffer's worth of bytes. A partition that is planned at over two thirds of the largest size begins with the largest.
The job at 512 MiB now ends with no kill and a peak of 429 MiB. The one at 96 MiB had failed in four runs of four, and now ended in twenty of twenty.

**Test.** `TestFewLargeFramesAreHeldOnTheirWayToAndFromTheStore` in `internal/exchange`, and `TestRowsThatNearlyFillTheirRoomAreNotMovedWhenMoreComeThanWerePlanned` in `join/internal/exec`.

**Cost.** An exchange through the store makes fewer requests at once on workers of under 512 MiB, and with large rows or hundreds of ranks.
Under `--cloud aws` on a loaded machine, a join of 4 million small rows was no slower on workers of 96 to 256 MiB. One with rows of 1 MB on four workers of 256 MiB
took 3.5 to 5.2 s in six runs, where it had taken 2.2 to 4.3. It was not measured at full size.
Such a partition takes up to a sixth of its room more than it needs.

**Open.** One of those twenty runs, on a loaded machine, still lost a worker. A full partition, the ranges and the input's pages together come to about the whole heap of a worker of 96 MiB.
A smaller room for the partition would refuse jobs that are exact now.
`heavy-rows-kill-small-workers.py` in test/known shows it with twelve workers of 64 MiB, where one was killed in 7 runs of 14. Five more runs of that job all committed, and b816a44 failed four of five.

**Closed.** A smaller room no longer refuses a job, so workers under 128 MiB got one. The script's tables are now a shape of `TestNoWorkerIsKilledForItsMemory`. See [the review of spilling](../spilling-reviewed.md).
