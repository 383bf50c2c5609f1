# A shuffle with a heavy key failed while workers kept dying

Six workers shuffle a table of which four rows in five have one key, and each is killed every 9 s. Without deaths that takes 25 s.
The join's round was never saved, and the job failed at `--round-timeout`. That broke P158, and was never released.

**Found by** an independent review of the dealer, and then shown on real workers with the lab's faults.

**Cause.** A successor seals its buckets by quarters. A heavy key is spread over all ranks, so each has one quarter that takes longer than a life, and three that take no time.
A round was given up, for a smaller pass, only if no bucket had taken the pass. One light quarter thus kept it going for good. It depends on which quarter a successor writes first.
Before there were quarters, one rank that was through could do the same.

**Fix.** Once some buckets have the pass, the round is given up after four lives in which no more have taken it. What it has sealed is dropped, since a pass that any bucket has cannot be cut smaller.

| The dealer | Seconds, with three different heavy keys, on a busy machine |
|---|---|
| Without the fix | 141, failed, 146 |
| With it | 162, 162, 145 |
| b5983304, which saves no morsels and gives up after four deaths | 73, 80 |

So this case takes twice as long as it did before morsels were saved. They save none of the output, which is what outlasts the workers.

**Test.** `TestAPassThatOnlySomeBucketsCanTakeEndsFourLivesAfterTheLastOfThose` in `internal/engine/schedule`.
