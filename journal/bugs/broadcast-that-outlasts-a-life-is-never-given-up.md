# A query fails if a worker cannot read a broadcast table in one life

A query failed where `join` finished, because each new worker had to read a whole broadcast table first.

**Found by.** An independent test of the real command.

**How it showed.** The table had 20 MB. Six workers lived for 12 s, on links of 10 Mbit/s.

**Cause.** A broadcast is chosen by memory, and not by the link or the lifetime. Planning the round again only gives it fewer probe rows.

**Fix.** By [one rule](../smaller-before-again.md): at a round's second overrun, the step gives up its largest broadcast, if that has more bytes than a rank's rows of the round and over 1 MiB. The table then goes to buckets, or is divided if its keys are few.

**Rejected.** Choosing broadcasts by the link's rate would spare the wait, but most platforms do not tell that rate. Giving up at the first overrun would begin a step again for every long outage.

**Cost.** Two lifetimes, an empty round, and what the step had done.

**Test.** `TestABroadcastThatOutlastsItsWorkersIsGivenUp`.
