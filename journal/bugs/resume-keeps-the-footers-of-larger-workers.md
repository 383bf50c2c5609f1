# A resume with less memory keeps the footers of larger workers

A join of files with footers of megabytes fails if it is resumed with far less memory, though a new job with that memory is exact.

**Found by** an independent test of resumes. 08eb69c1 has it too.

**How it showed.** 48 files had 400 row groups of 200 columns each. The job was begun with 8 GiB and resumed with 128 MiB, and three workers in a row were killed.

**Cause.** `fitFooters` ran only for the first plan. Which footers a worker keeps, and the room for them, stayed as they were for the first workers.

**Fix.** The catalog keeps each footer's size. The room for footers is settled again whenever a plan has other memory than the last, also by a ration.
A piece is marked by the memory that its pass was planned for. Marking the catalog anew was rejected on paper: a mark moves the ends of batches, which must not change within an open pass.
A resume whose workers are too small for the footers or the columns is refused, as a new job is.

**Cost.** Three numbers for each file in the plan's `Constant`.

**Related, and not changed.** Whether an aggregate sorts its rows first is decided once. With 300 sums of 80,000 rows, a job that was begun with 8 GiB and resumed with 128 MiB
ended with status 0 after 45 s and spilled 744 MB. A new one took 4 s and spilled 14 MB. **Open:** with 200,000 rows it stood at 154,400 of 273,800 rows in its second round after 150 s, and was interrupted. A resume began that round again and got as far in 300 s on a busy machine, with 6.7 GB in the location. It was not seen to end, and no fix was tried. The limit on the size of a query's expressions is also checked only for the first plan; no run has tried that.

Two scripts failed to show it. They stopped a job of 40,000 or 80,000 rows by a short `--round-timeout`, and resumed it with 128 MiB. It did as well as a new one. The larger job had chosen to sort even with 8 GiB.
[A third](../../test/known/testdata/slow/many-sums-spill-after-a-resume-with-less-memory.py) shows it, with 8,000 groups that 8 GiB can hold: the resumed job writes 25 MB, and a new one 2.

**Test.** `TestFootersAreFittedAgainToSmallerWorkers` in `join`.
