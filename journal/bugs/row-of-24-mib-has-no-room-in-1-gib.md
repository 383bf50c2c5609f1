# A row of 24 MiB has no room in 1 GiB

With `--memory 1GiB`, a shuffle failed on rows of 20 MiB, below the stated 24.

**Found by** an independent review of the promises. Three rows of 21 MiB on two workers failed with "it has a row that is too large (21504 KiB, and there is room for 19554)".

**Cause.** A row is held 17 times on its way, and 7 times by each matcher. The figure was worked out for one matcher, but a worker of 1 GiB got two if it had two cores and enough to do. No test had the figure.

**Fix.** A worker gets no more matchers than leave room for such a row. That changes only workers from 1 GiB to about 1.5, and a function of that size has less than one core.
Twelve rows of 24 MiB were then shuffled with a peak of 598 MiB. `nightly` with 10 million rows on two workers of 1 GiB took 2.7, 2.8 and 2.4 s before, and 2.5, 2.9 and 2.4 s after, on four busy cores.
A machine with idle cores may lose more, and that was not timed.

The planner could instead have gone by the rows' mean size, and kept the second matcher for most tables. But one large row among many small ones would then still fail.

The figure holds only while the smaller table leaves a worker's memory free, and the manual says so.

**Tests.** `TestWorkersOfALargeJobSendRowsOf24MiBInOneGiB`, and `TestWorkersOfOneGiBOrMoreCanSendARowOf24MiBWithAllTheirMatchers` for each size up to 10 GiB.
