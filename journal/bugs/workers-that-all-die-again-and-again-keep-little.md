# Workers that all die again and again keep little

If every worker of a lookup is killed every ten seconds, a join of 26 s has not ended after 130. This is still open.

**Found by.** An independent test of deaths, with 8 workers on links of 16 Mbit/s.

**Cause.** Traced in two runs on a busy machine:

- A rank seals its share in four waves, and the first comes 11 s into a clean run. Waves are sized by the stated lifetime, and not by how long workers have lasted.
- The round is not planned again until its minute is up. Only a pass that no bucket has taken is given up for deaths.
- The last successor begins 2.5 to 5 s after the kills, since some ranks are only found silent. A probe round's first seal comes 8 s after them.

Sealing each morsel, [saving fills and giving up silent workers sooner](../steady-deaths.md) have not helped. The known test is still stopped unfinished at four times its clean run. A third trace, also on a busy machine, shows why:

- Most of the killed workers' connections do not end, and most workers are then silent. So the detector suspects the network, and waits 5 s. That is half of a life.
- Successors take 2 to 5 s to load their buckets, and a morsel then needs 6 s of their link.

**A try that failed.** We let the dealer give the round up while under a tenth of its rows counted, and then planned waves of a second. The round still ran for its minute, probably since buckets had taken the pass. The job had 3.5 of 4.6 million rows after 130 s.

**What might work.** The dealer could end a round of lookups once a generation of workers is lost, keep its seals, and tell the planner how long workers last. That adds a round to every job whose workers all die once.

**Test.** `test/known/testdata/slow/workers-that-all-die-again-and-again-keep-little.py`, which is expected to fail.
