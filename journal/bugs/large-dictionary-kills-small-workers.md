# A dictionary page of tens of megabytes killed small workers

**How it showed.** An independent tester found that a join was refused on four workers of 192 MiB with "use at least 5 workers", and then failed on five in four runs of four,
with 22 to 31 kills for memory. DuckDB had written the smaller table with dictionary pages of 59 MB. Of 136 drawn joins on workers of 128 to 256 MiB, six had kills.

**Cause.** Heap profiles showed two.

- A page that expands over 32 times was not trusted to have the size in its header. Its buffer grew in three steps, so 59 MB took 120. No later page could use that buffer, and a reader that takes one column at a time expands the page again and again.
- A page may take its room whatever the partition holds. At the peak a worker had 64 MB of page, 74 of partition and checkpoint, 15 of decoded rows and 13 of frames, beside the runtime.

**Fix.** For the first: a large page that is within the reader's limit gets one buffer of its size, from the pool. A reader with no limit trusts a header no more than before.
On a loaded machine the tester's job then ended in nine runs of twelve, and in four of those with no kill.

**Test.** `TestADictionaryThatExpandsGreatlyTakesItsSizeOnlyOnce` in `internal/parquet`.

**Review.** A tester of the fix found that a gzip or brotli page of exactly a buffer's size now took two buffers, since one more byte was read to reach its checksum. That byte now goes elsewhere. `TestAPageThatJustFitsItsBufferTakesNoOther`.

**Cost.** None was measured. A damaged header can make a worker allocate as much as a sound page might take.

**What that left.** The second cause. Six workers of 192 MiB were killed too, and four of 256 MiB were not in six runs, though they were for the tester on a like table.
A script showed a kill in about half of its runs.
A footer does not give a dictionary's expanded size, and counting a whole column for it would refuse jobs that are exact now.
The reader could expand the dictionary as a stream and keep only the entries that its rows use. That was not tried.

One of the tester's drawn joins had no such page: a full join on four workers of 128 MiB, whose last tenth of rows was 150 times as wide. It had kills and went on to an exact output. It was not looked into.

**Tries that failed.** Keeping the last large buffer from the collector, so that no two are ever held: the job still failed in one run of four.

**With `--partition-by`.** The same tester's right join with 200 values on two workers of 128 MiB failed in three runs of three.
After [the fix for many partitions](many-partitions-kill-workers.md) it had no kill in four runs.

**With spilling.** A page beyond a reader's room now counts against the set that it fills, so the step spills. On a loaded machine the tester's job had failed in two runs of four,
and then failed in one of twelve, with kills in three. A pool also kept a freed page from other cores, which took a second one. A buffer of 32 MiB or more
is now passed on by one weak pointer. With both, none of eight runs failed, and two had kills. With those pages in the larger table, kills went from four runs of four to none of four. The cause of the rest was not found.

**Garbage.** A cause that fits showed with [long strings](long-computed-strings-kill-small-workers.md). Go collects in the background, so a large buffer can be filled while the one that it replaces is still there.
Before a buffer of 2 MiB or more would pass Go's limit, garbage is now collected at once. `TestGarbageIsGoneBeforeALargeBufferWouldPassTheLimit` fails without that. It costs a collection or two, and only near the limit.

We could not show that this was the rest, because the kills no longer came. The tester's job had none in 15 runs before the change, and none in 15 after. Its highest peak fell from 179 MiB to 172, of 192.
Ten other joins had nearly the largest pages that a reader takes, beside nearly full partitions, with no kill before or after. Their highest peak on 256 MiB fell from 234 to 225, and stayed at 119 on 128 MiB.
Four full joins whose last tenth of rows was 150 times as wide had no kill either.

Pages of version 2 or with a checksum are also expanded whole, and count against the same room. `make memory` runs [a join with each of the three](../../test/memory/testdata/large-pages-kill-small-workers.py). Hadoop's LZ4 takes the same path, and was not run.
