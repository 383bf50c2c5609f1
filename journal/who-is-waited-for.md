# Who is too slow

**Problem.** The [earlier rule](stragglers.md) had a gauge for each cause: CPU time, the kernel's counters for every socket, and retransmissions. It was 611 lines,
and blind to the causes that it had not met. A worker that lost packets to the store, or could not reach it, cost 65 to 96 s. Four slow links cost 20.

All figures are seconds over a clean run of 10 s on `bench/run faults`, for a fault that begins early, half way and late. The machine was busy.

| Rule | One link | Three | Four | Loss | No store |
|---|---|---|---|---|---|
| Gauges | 4, 7, 21 | 7, 7, 23 | 20, 7, 24 | 87, 85, 96 | 65, 68, 79 |
| Most ranks wait for it, and it waits for nobody | 19, 5, 1 | 15, 29, 5 | 24, 23, 7 | 3, 5, 2 | 3, 4, 2 |
| That, or it has a transfer with the store | 5, 6, 2 | 7, 8, 6 | 6, 10, 10 | 4, 5, 2 | 3, 4, 2 |

[docs/benchmarks.md](../docs/benchmarks.md) has the rule as it now is, on a quiet machine.

## Waiting alone is not enough

The exchange knows whose streams it lacks, and we hoped that would be the only signal. It finds a worker that has stopped. Heartbeats showed why it misses a slow link:

- The slow rank's streams finish one by one, so its waiters fell from 14 to 6 within the patience. The others then wait for those six, in the next collective.
- Slow ranks wait for each other, and for a replacement that waits for them. Each was excused, and they were found one at a time.

Passing blame along the edges needs a rule for cycles, and still cannot tell a sender's uplink from a receiver's downlink.

## Work in hand

A low rate means nothing if a worker is idle. BBR has that problem too, and ignores the samples taken while the sender had nothing to send.
So a heartbeat says whether a transfer with the store is on the wire. In waves, a slow worker nearly always has one. Its lag grows while it moves
less than half of what the median worker does during its own transfers. All slow workers lag at once, whoever is waiting.

## What had to be added, and what showed it

This is more than we wanted. We set out to delete special cases, and the package has 222 lines where it had 325.

| Seen | Now |
|---|---|
| A lossy link in short rounds was never replaced. It waits for one peer after another, and each round forgot its lag | Lag lasts across rounds, and a wait excuses only from its second heartbeat |
| With all links lossy, one stall in the last round and a short one in this cost a healthy worker. Halving lags between rounds spared the lossy one too | The patience is doubled in a round's first 2 s |
| A worker that had finished, with its streams still on a lossy link, held a round for 90 s | A finished rank is judged too, if most wait for its streams |
| On a local directory nobody has a transfer, so there was no pace, and a worker with 1% of a core lived for 87 s | Sending to peers counts for the pace too. As in BBR, so does an idle span that was faster than the others |
| In the simulator, a worker that lost two grants in a row was replaced | One that has no transfer gets twice the patience. So does one with more to compute |
| A fourth slow worker outlived the others by 1.7 s, since nobody waited for it just then | While one is being replaced, the patience is short for all |
| In the simulator, a third of the verdicts hit a worker that was held up by another's missing route | Waiting blames nobody while a route is missing |
| In the simulator, a store that slowed down for all cost workers | The pace follows recent transfers |
| A NAT's flush cost up to four healthy workers, whose hedges took other dead connections | A hedge always takes a new connection |
| A full mesh of 1,000 on machines short of CPU replaced 935 workers, whose replacements made more handshakes | Nobody lags while most are linking, and an attempt replaces at most twice the root of the ranks |

We also tried to let a second repay at most a second of lag. Bursts then counted for the pace and not for the lag, and links that were slow alike cost a worker in 4 runs of 10.
And we first halved the growth of that lag in place of doubling the patience. But the patience grows with the round, so a stalled worker was then never replaced.

The last row has not been run again at that size. Our first cure, to spare any worker that lacks a route, let a slow link live for 7 s on 1,000 workers, since its handshakes are slow too.

## A crawl is better evidence than a stall

A link at a tenth was found later than one that had stopped, since its bytes took some of its lag off. On 250 workers one that was slow from its start lived for 4.4 s,
because nobody waits for a few ranks until the others are through. Yet a stall may end at any moment, and a steady crawl seldom does.

| Tried | Four links: seconds to the verdicts | Result |
|---|---|---|
| The rule above | 2.2 to 3.1, and sometimes one was missed | |
| Lag grows fully at half the pace, and only a stall gets the long patience | 2.0 to 2.5 | The simulator replaced healthy workers, and some when all were slow |
| Half the lag will do after an unbroken crawl, if most others kept pace meanwhile | 1.4 to 3.4 | Fewer, but still some. A worker with a short transfer at each heartbeat seemed to crawl |
| **That, and a transfer counts only if it was there at four looks in a row** | 1.4 to 2.4; once 3.5 | The simulator's 10,000 seeds pass |

This took the place of the short patience during a replacement. The patience now grows by a tenth of the round and not a sixth, since [a replacement costs less](milestones.md).
The simulator also blamed ranks that were held up by a frozen one, about once in 15,000 seeds, and had done so before. Waiting now blames nobody else while a worker is silent, and 40,000 seeds pass.

We looked for a simpler rule and found none. "The one worker that is still busy" waits until the others have run dry, and those seconds are what hides a replacement.
"Behind the median's bytes" blames every rank with a small share. Both need the work in hand again.

With 10% loss on all links and 80 jobs at once on one machine, 3 replaced a worker that all the others waited for. Two were crawls that had begun in the round before,
so the rule for a crawl now spares a round's first 2 s, as the others do. The third had lagged for 1.9 s on one lossy connection, which no heartbeat tells from a slow link.

**Since then** the rule for a crawl and the several patiences have given way to [one long patience](bugs/clean-run-replaces-a-healthy-worker.md).

**Still wrong** at the time: that last case. And a slow link that has only peers' traffic left is found late, and then costs up to 9 s.
