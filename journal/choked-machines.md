# A choked machine counts as missing

**Problem.** Among 1,000 workers, one machine of 34 at 40 Mbit/s made a join take 62 s for 33. Its 30 workers were makers, owners and corners at once, and the others' links stood idle.
Every asker had to find each of the 30 late, and every neighbour each slow corner. Askers take so many late ranks for congestion, and double their patience.

## A stand-in

`bench/slow-machine` puts 17 real lab hosts with 8 workers each behind links of 24 Mbit/s, and holds one to 2.6. It showed the same: 92 s for 46, with the sound links idle for half of the run.
All runs below were verified. They shared their machine with other tests, and repeats differ by up to 5 s.

## What to work around

We expected the corners to be the cause. Before building anything, we told the job which ranks were slow.

| | Seconds |
|---|--:|
| No machine is slow | 46, 46 |
| Unchanged | 92, and 102 with 14 machines of 10 |
| All ranks avoid the slow ones as corners, from the start | 81 |
| **The coordinator calls them missing, from the 4th second** | 56 |

So the guess was wrong: corners were about a quarter of the loss. (Rounds then ended after a minute, which added a second one to the slower runs.) But the engine already does all that is needed for a rank that is *missing*. The mesh routes around it and waits for no link to it,
askers turn to second servers at once, the dealer gives its rows to others, and the next plan leaves it out. Only the verdict was lacking. The workers stay while others work, and what they finish still counts.

## How to tell

| Option | |
|---|---|
| Pings to corners, shared among neighbours | All queues are full, so a ping is slow everywhere. Not built |
| Each worker's gauge, as [for many slow links](slow-links.md) | Too late and too noisy. Half of the slow workers had no rate after 8 s, one showed 424 kB/s for 10 s where it had 40, and sound ones showed as little as 42 |
| **The bytes of all workers that call from one address** | A ninth of the median's from the third second. Heartbeats had the bytes already |

A machine that moves little may only want little. So a heartbeat now says whether a request to the store is open, and time counts against a gateway only while half of its workers have one. At other times it can only prove better.
That also keeps the verdict when most of its work has been dealt away, and the last worker has the whole link.
The address is that of the connection to the coordinator, since a choked worker may take long to register. A worker alone must be slow for 8 s, which outlasts most stalls of the store.

## Results

| | Clean | Slow | Found after |
|---|--:|--:|--:|
| This rule | 51, 48 | 62 | 4.4 s |
| The machine turns slow after 12 s | | 53 | 4.3 s more |
| With [columns on machines](columns-on-machines.md) | 43, 45 | 51, 53, 50 | 5.0, 5.2 |
| Two machines fall to a fifth after 8 s | | 53 | 5.3 s more |
| One of 6 machines with 10 workers falls to a fifth after 6 s. Before these changes it took 122 s | 39 | 45 | 4.3 s more |
| Sound links of four times the rate, where cores are the limit | 25 | 30 | 4.7 |
| The same with `--plan shuffle` | 19 | 28 | 4.6 |

The times count from the takeover, and workers begin to read about 2 s after it. No sound machine was called choked in any run.
`bench/run congested:starved`, with its two workers held to a tenth, took 115 and 116 s for 127. Those have a gateway each.

## A short job on quick links

On 1,000 real workers, that rule left 51 and 43 s for a clean 12. All rows were written after 16 s. The round then waited 31 s for the choked ranks, of which 5 to 7 were replaced as cut off, on the same machine.
The stand-in had hidden this: its job was long, its sound links were slow, and its queues were short.

`bench/slow-machine --machines 34 --per-machine 6 --mbit 50 --queue 3 --dilation 6 --slow 5` shows the same, down to five ranks that are cut off. All runs were verified. Other tests shared the machine.

| Each row adds to the last | Seconds | Found after |
|---|--:|--:|
| The rule above (8de52a60) | 24.3 | 3.0 |
| **The round is saved without them, once all others have finished** (27f41225) | 7.1, 10.2 | 3.0, 3.0 |
| Frames that took an avoided corner for want of another are reported lost (d7ce6b6c) | 7.5, 7.6, 8.3 | 3.0, 3.0, 3.9 |
| Only workers that are heard from count in the verdict (180fe4d9) | 8.6, under a profiler | 2.5 |
| **Ranks whose first worker has yet to come are soon absent too** (c64ebeab) | 6.8, and 6.9 with another machine | 2.5, 2.5 |
| The detour's loss, below, and a second in place of half for those ranks (44053071) | **6.8, 6.4, 6.6** | 2.6, 2.1, 2.2 |
| No machine is slow | 5.5, 5.2 | |

With queues of 0.1 and 12 s, c64ebeab took 6.7 and 7.5.

We expected most from an earlier verdict, and by itself it gained nothing. Some of the machine's workers were still stuck before their admission, so they had no address and were not missing.
Detours led into their ranks. The sound ranks that took those were found slow and got second servers, which doubled the work of standing in.

### With 1,000 ranks

We ran 1,000 workers on 34 hosts in time that was slowed 30 times, with a sixteenth of the rows and 7.5 Mbit/s for the eighth host. Its ranks are then where they were on the real machines, in two columns.

| Single runs, verified | Seconds | Last table built | Verdicts on sound ranks |
|---|--:|--:|--:|
| c64ebeab | 9.6 | 5.0 | 91 |
| **[Detours into an absent corner are reported lost](bugs/a-detour-into-a-choked-corner-is-not-reported.md)** (44053071) | 8.6 | 3.4 | 7 |
| No machine is slow | 8.2 | 2.8 | |
| 44053071 without cold starts | 8.2 | 2.9 | 0 |

The machine was found after 1.3 s, since a crowd at under an eighth of the usual rate needs only half the time. That spares one or two heartbeats, and needs over seven workers on a machine.
These runs understate the cost: the table was so small that an owner had one bucket and one second server, and cores were ample.

### Changes that we did not time by themselves

They close waits that we found by reading. Each has a test.

- [Only a program that deals its work](bugs/healthy-workers-of-a-program-are-dismissed-as-choked.md) has workers left behind. To the log that is a death: they are barred before their ranks are closed, and only their seals count.
- Such a worker is not replaced for a missing route, and nor is its neighbour. A successor at its address is missing from the start.
- After about 10 s, the frames for a choked rank go through the store. That latency made every deal and every wait longer. It now counts only for ranks that are not missing.
- A committed job does not wait its last second for choked workers to leave.

We also wrote a loop in which second servers began their copies as soon as an owner was missing, and dropped it untimed. The first wave is waiting for that owner by then, and asks them at once.

## What stands in the way

- **The sound machines have a sixteenth more to do,** and read about 200 MB more for second copies, of 800. Their links still idle for 2 to 3 s while a few second makers each read a whole piece.
- **Where cores are the limit, calls are the cost.** A missing owner has 16 second servers, which each ask every maker and are asked in every wave. So 3% of the ranks add half to the data frames: 384,000 for 250,000 among 204 workers, with a quarter to two fifths more CPU time.
  Fewer second servers would each load more after a death. That was not tried.
- Leaving workers behind takes about 0.45 s: their grace, and an entry of the log that bars them.
- In a later round their successors start on the same machine, and may be left behind again. We have timed that rule only in jobs of one round.
- **A shuffle's round of samples and its first pass wait for the verdict,** which is long in a job of 19 s.
- Nothing is found while a machine asks nothing of the store, nor where all workers call from one address, nor above a quarter of the usual rate. Askers and pings then work as before.
