# A fault test demanded that rows change rank where none need to

`leftover-all-workers-killed-late-inner-join-on-the-grid` failed now and then with an exact output, because no rank had left its rows.

**Found by** a full run of our tests at 08eb69c1. At a load of 80 to 120 it failed once in 49 runs.

**Cause.** The test held rank 5's first worker back, killed all eight, and took it for sure that a new worker would be late. But a worker is late only against most others: those that come together
keep their rows, or a job with short lives would never do any. So a replacement leaves its rows only if it begins while five dead workers still count as alive, which depends on the order in which the deaths are noticed.
In the record of a run that passed, the first two replacements left, and the five that came 0.4 s later did not. Rank 5 left in only 8 of 19 runs. We lost the failed run's record, so its cause is inferred from those.

**Fix.** The system is right, and the test was wrong. It keeps its faults and its tables, and still demands that rows change rank unless its events show that no replacement began behind most others.
A new scenario, `leftover-all-workers-killed-late-and-one-stays-late-*`, has the same fault and lets no worker of rank 5 finish, so it demands that always.

**A try that failed.** Killing the workers silently was meant to have all deaths noticed at once, and so to force the failure. In 12 runs of 12, rank 5 left as late.

**An independent check** found the excuse too wide: it applied to 9 runs of 12. Five dead workers are not needed, since the coordinator leaves absent ranks out of "most others". Two first workers beside two new ones are enough.
The excuse now counts in that way. The scenario that always demands a change of rank had been given a semi join, and now has the inner join on the grid that the old test had.
It then applied to 14 runs of 80, and a rank left its rows in all 80. Cold starts did not force the failure either. Cutting the coordinator off from the store for 0.8 s, so that it could admit nobody
while it noticed the deaths, did: in 4 runs of 8 no rank left, and the excuse applied to each of those.

**The excuse is gone.** The scenario now fixes the order: rank 5 is killed, and the others silently as it is evicted. Its successor so begins behind them, and rows must always change rank. The old fault lives on in the scenario beside it.
