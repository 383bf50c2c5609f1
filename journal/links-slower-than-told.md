# Links that are all slower than the plan was told

**The problem.** On the machines that ran [the full job](where-the-time-goes.md), a worker had a third of the link that it was told, and second copies fed each other. One machine shows it too.
Sixteen of the model's workers were told 200 Mbit/s and held to 80, for one round with no clock. That took 130 to 144 s and read 740 to 800 MB for 305. Told the truth, it took 91 s and read 440.

**The cause,** from a log of every second request, of which there were 37,000 to 52,000:

1. A maker loses one race for one morsel, and is then in doubt.
2. The first wave does not wait for an owner in doubt, and asks its 15 heirs.
3. Nothing is saved yet, so each heir fetches its part from all makers, beside its own fill. Those fetches find more makers late, since pieces that are cached come at once.
4. A second maker gets the planned time for a morsel, 0.8 s, where one takes 3. So a third and a fourth read it too.

For a minute no row was done. The rule against congestion never began, since it needs 13 late ranks, and a worker has 15 peers.

**What we tried.** Each figure is a verified run on a busy machine. A run tips over or does not, so they spread widely.

| Change | Seconds |
|---|---|
| None | 130, 137, 140, 144 |
| A: an asker that doubts half of the ranks forgets that, and doubles its patience | 101, 127 |
| The same at a third | 112, 120 |
| B: a second maker gets as long as the asker's own morsels took | 93, 115 |
| A and B | 105, 124 |
| A, B, and C: each further server in doubt gets twice as long | 107, 108 |
| B, and the first wave's grace for owners in doubt too | 126, 128, 149 |
| D: an heir fetches only after its own fill, unless the owner is missing | 98, 113, 139 |
| B and D | 95, 96, 103 |
| **A to D, which we kept** | **91, 94, 96, 101, 102** |

D costs little, because a copy needs the same makers as the own fill and cannot end much sooner. Our first guess, that a threshold was wrong for small jobs, was the least part of it.

**What it does not change.** With links of 50 Mbit/s the job took 162 s before and 166 after, one run each, where its bytes need about 145. Told the truth it took 88.

**What it costs under faults.** These are seconds more than a clean run, in three turns of `bench/run faults` on a quiet machine, with the fault early.
They were taken when D looked only once at whether the owner is missing. A reader saw that a silent death would then be waited out, so it now looks ten times a second.

| | c2ff8852 | With A to D |
|---|---|---|
| A slow link | 7.4, 5.1, 5.0 | 5.3, 5.2, 5.1 |
| Three | 11.2, 7.3, 8.0 | 12.0, 7.9, 6.9 |
| Four | 9.8, 9.7, 9.0 | 7.4, 7.6, 7.5 |
| A tenth of the CPU | 4.4, 1.3, 1.3 | 1.2, 1.9, 1.5 |
| A freeze | 5.0, 4.0, 2.9 | 2.5, 2.9, 2.5 |
