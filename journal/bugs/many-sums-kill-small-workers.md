# A `GROUP BY` with a hundred sums or more can kill workers of 128 MiB

A `GROUP BY` with hundreds of sums killed small workers, where it should have spilled.

**Found by.** An independent review of the promises.

**How it showed.** 400,000 narrow rows were grouped with 300 filtered sums of doubles, on workers of 128 MiB.

**Cause.** `combiner.take` adds a whole batch before it compares its size with its room. A batch is sized by the input's bytes, and each of its rows can begin a group, with 48 bytes for every sum.

**Open.** No fix has been tried yet.

**Test.** [Its script](../../test/known/testdata/slow/many-sums-kill-small-workers.py) is expected to fail. `make known` runs it.
