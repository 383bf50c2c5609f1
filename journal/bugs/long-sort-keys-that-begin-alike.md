# A sort cannot divide long keys that begin alike

An independent review sorted by a long text with a few values, and then by a number, on workers of 128 MiB. With texts of 3 KB, 240 MB took 131 rounds on three workers.
With 12.8 KB on one worker, and with 32 KB on three, the job failed: "a worker has no room for the values of one group or one row". Long keys that differ early are sorted.

A key of n times 128 bytes is [sampled whole one time in n](../sorting.md#long-keys), and only whole samples tell such keys apart. The likely cause is that all rows
of one text beyond its last whole sample get the same place. A part that does not fit is divided by further bits of its places, which cannot help then.

We tried more samples for wider rows. The rounds stayed at 131, the second job failed as before, and the third had its workers killed for their memory. So that was dropped.

**Fix.** Such a part is now [sampled again](sort-cannot-divide-a-rare-key-of-wide-rows.md), with as many whole keys as an eighth of a rank's room takes, and about four at least. That repeats until the parts fit, as in a quicksort.
In one run, 200 keys of 64 KB took 48 rounds on a worker with room for 1 MiB.

`TestASortDividesRowsThatItsFirstSamplesCannotTellApart` shows it.
