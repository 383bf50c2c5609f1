# A `GROUP BY` with a hundred sums or more can kill workers of 128 MiB

A `GROUP BY` with hundreds of sums killed small workers, where it should have spilled.

**Found by.** An independent review of the promises.

**How it showed.** 400,000 narrow rows were grouped with 300 filtered sums of doubles, on workers of 128 MiB.

**Cause.** `combiner.take` adds a whole batch before it compares its size with its room. A batch is sized by the input's bytes, and each of its rows can begin a group, with 48 bytes for every sum.

**Fix.** It adds only so many rows at a time that each may begin a group.

That alone was not enough. No worker was killed, but the job was not half done after three minutes on a busy machine: with room for few groups, nearly every narrow row went to the store as a group of 300 sums.
So if the groups will not fit, and one takes over eight times the memory of an input row, the rows are first sorted by their groups. The job then finishes, and the review's whole script took 102 s on that machine.

**Cost.** A sort, only for such queries. It changes no result, so a wrong estimate costs only time.

**Test.** `TestCombineKeepsToItsRoomIfEachRowOfABatchBeginsAGroupOfManySums` and `TestGroupsOfManySumsDoNotSpillOnceForEachRow`.
