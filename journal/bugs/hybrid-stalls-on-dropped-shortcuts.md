# `--topology hybrid` can stall for 40 s behind gateways that drop idle mappings

`--topology hybrid` stalled for up to 40 s behind gateways that dropped a mapping after 2 s.

**Found by.** An independent review of the promises.

**How it showed.** One of 144 ranks held round 1 up, in some runs. The grid does the whole job in 6 to 13 s.

**Cause.** There were two, which a print of every link's end showed.
A worker chose its keep-alive interval by all its links, shortcuts included. So the grid's own links were probed every 4 to 8 s in place of every second, and were dropped again and again.
And the sample is a chain of calls. Each request and each reply in it went into a dead shortcut, and waited nearly 3 s for that to be found dead.

**Fix.** The grid's links are kept alive as they are without shortcuts, which keep their longer interval. A shortcut that has been silent for a second gets a suspect link's timeout, 0.4 s, since the grid takes its frames at once.
With the first alone, no link of the grid died, but half of the runs took 17 s in place of 7.
With both, ten runs at a load of 160 to 220 on 32 cores took 6 to 7 s six times and 14 to 19 s three times, and the first missed the review's timeout of 15 s. We have no run of the grid at that load.
The review's script, with its controls, then held twice, which is eight runs. Before, it had failed in each of three tries.

**Tries that failed.** We first believed the review's guess, and had pings and reviews cover the shortcuts too. The job still failed, as the grid's links still died.
Then a shortcut that died had all the others tested. All 16,000 ends were closed within seconds, each with its reports of loss, and three runs of ten failed, though the load was higher too.

**Cost.** A hybrid worker sends up to twice as many keep-alives. Congestion can cost a shortcut sooner, whose calls then cross two links.

**Tests.** `TestShortcutsDoNotChangeHowTheGridsLinksAreKeptAlive` in `internal/net/mesh`, and `TestAnOptionalLinkThatWasIdleIsGivenUpSoon` in `internal/net/heal`.

**It still shows under load.** With 144 workers and mappings that are dropped after 2 s, the join missed its round timeout of 15 s in 6 of 8 runs of 0.1.0, and in 4 of 8 since. Both were on a very busy machine. The cause of that remainder is not known.

**Since the store became a route,** the review's job no longer shows it, but only because `--exchange store` now uses no links. So we ran it with the direct exchange, on 144 workers and four cores.
Four runs took 20.5 to 23.4 s, with no round over 11.2 s, against 16.2 s behind ordinary gateways and 11.6 s on the grid. Nearly all shortcuts died, and the workers' CPU rose from 46 s to about 60. No rank stalled, but four runs do not show that none can.
A rule that would rule it out is to send no call into a shortcut that has been idle for longer than the grid's keep-alive interval, until a ping has been answered. We did not build it, since it would also move calls off sound shortcuts after every pause.

**The last fix.** A worker that has lost a sixteenth of its links in silence uses no shortcut again, so only one step of a chain can wait for dead ones. They stay open, which spares the reports that made closing them fail.
On those 144 workers, later rounds took 2.0 to 2.2 s where they had taken 2.2 to 3.2, against 1.5 to 2.0 behind ordinary gateways, and questions fell from 60,000 to 13,000. Test: `TestNoShortcutIsUsedOnceManyLinksHaveDiedInSilence`.
