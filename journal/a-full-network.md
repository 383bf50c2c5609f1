# The main job on a full network

## The questions, written before the machines were borrowed

The changes below were made on stand-ins of 36 to 200 workers, which cap each link. Those have no shared network, no limit on packets, and not the waits of 1,000 ranks. So only many machines can tell:

1. How long does the main job take at full size, in turns with 493d090c on the same machines, and how near is that to their limit? Is it exact, also with deaths?
2. Are calls the cost there? The job makes 22 million. If so, waves of twice and four times the size should make it faster, although they slow [the model](the-model.md).
3. What does one slow machine of 34 cost 1,000 workers, and what does a machine cost that is cut off behind symmetric gateways?

The first two need 64 machines of 8 cores, since fewer cannot hold the tables and the output. The third runs on 47 of them, at a twentieth of the rows.

## The first runs, and why we borrowed machines again

These are single runs of 8de52a60. Our own machine was restarted before they were all done, and their reports were lost with it, so the figures are from notes.

| | Seconds | Verified |
|---|--:|---|
| The main job | 53.9 | Yes |
| With 493d090c | 58.8 | No |
| With waves of at least 48 MiB (51a0e03f) | 57.6 | No |
| A twentieth of its rows | 12.6, 11.4 | The first |
| With one machine of 34 at 40 Mbit/s | 50.9, 42.7 | Yes |
| As a full join behind symmetric gateways | 54.1 | Yes |
| The same with a machine cut off | 57.9 | Yes |

That settled the second question and half of the third. Still open were the run with deaths, verified turns with 493d090c, and whether the slow machine's 31 s of waiting are gone now that [a round is saved without it](choked-machines.md).

## The main job, before and after

1,000 workers on 63 machines, which also ran the store. [Each run](../bench/results/a-full-network.json) is listed, in the order in which they ran. The machines differ from minute to minute, by more than the versions do.
The limit is the job's own reads, output and exchange, carried once: at the rate of plain TCP just before the run, and at the best rate that the job held for 10 s.

| Turn | Version | Seconds | Of 493d090c's | Times the limit: by TCP, by its own rate | Verified |
|---|---|--:|--:|--:|---|
| A | 493d090c | 108.9 | | 1.60, 1.91 | Yes |
| A | fbaf9e34 | **177.8** | 1.63 | 1.83, 3.05 | Yes |
| B | 76c908ed | 114.3 | 0.91 | 1.69, 2.04 | Yes |
| B | 493d090c | 125.2 | | 1.51, 2.09 | Yes |
| | 76c908ed, with ten silent deaths and a worker on a tenth of its CPU | 97.3 | | 1.06, 1.82 | Yes |
| C | 76c908ed | 83.2 | 0.81 | 1.18, 1.66 | No, but has as many rows |
| C | 493d090c | 102.2 | | 2.00, and its own rate was lower than TCP's | The same |

**In turn A one machine lost half of its CPU to its host** during our run, and a ninth during 493d090c's. It also stored a sixty-fourth of every table, so single downloads took up to 109 s and uploads 137. Verifying that output took over twice as long too.
We take that for the cause, but did not show it: [two downloads at a time](two-downloads.md) may suffer more from one slow server than sixteen do. We then replaced the seven most starved machines, and made new tables.

**So the job is mostly within twice its limit, and misses 0.75:** it takes 0.81, 0.91 and, in the first runs, 0.92 of the time.

| Seconds from submitting: half, 90%, last | 493d090c, B | 76c908ed, B | 493d090c, C | 76c908ed, C |
|---|---|---|---|---|
| Planned | 2.7 | 5.9 | 3.4 | 5.2 |
| Has its routes | 5.3, 6.0, 7.4 | 8.9, 9.6, 10.3 | 6.6, 7.3, 9.8 | 8.1, 8.7, 9.7 |
| Has built | 24.3, 25.2, 26.1 | 23.5, 25.6, 97.9 | 18.6, 21.0, 21.6 | 19.0, 20.1, 22.3 |
| Has written, in round 1 | 62.9, 66.9, 69.7 | 97.6, 102.1, 103.2 | 64.5, 66.5, 68.5 | 69.7, 74.1, 74.7 |
| Rounds are saved | 70.2, and 114.5 | 103.5 | 69.0, and 91.0 | 75.0 |
| Published; tidied | 120.3; 125.2 | 110.9; 114.3 | 97.2; 102.2 | 81.0; 83.2 |
| A part of the output: typical, slowest 1% | 0.8, 18 | 1.0, 23 | 1.3, 18 | 1.3, 7.5 |
| A read | 0.17, 15 | 0.27, 15 | 0.52, 15 | 0.33, 7.5 |
| A call | 0.41, 18 | 0.41, 18 | 0.52, 15 | 0.52, 12 |
| A worker up to the 90%: uploading, waiting for peers, downloading | 36%, 55%, 4% | 28%, 64%, 3% | 47%, 43%, 3% | 31%, 61%, 4% |
| A machine's cores: ours, the store's, the network's, stolen, idle | 29, 12, 19, 6, 34% | 33, 13, 15, 5, 33% | 32, 15, 21, 3, 29% | 34, 16, 18, 4, 28% |
| MB that a worker read, wrote and sent | 395, 365, 292 | 370, 367, 278 | 382, 365, 285 | 338, 358, 258 |
| Calls, and requests to second servers, in millions | 25.3, 0.53 | 23.4, 1.76 | 24.2, 0.30 | 16.6, 0.58 |

493d090c's report does not say how long it tidied. We took its limit of 5 s, so its rows above may be early by up to that much.

**Why the last were last.** In turn B two workers were replaced for uploads that the store had lost, and one machine was twice called choked. The last to be answered were on four machines, and in turn C half of them were on two.

**Calls are not the cost of a clean run.** Waves of 48 MiB made 9.2 million calls for 14.6, with the same CPU time, and took 57.6 s for 53.9. They slow the model too: 13.5, 13.1 and 13.7 s for 12.9, and with early faults 19.5, 20.0 and 18.5 for 17.6, 16.7 and 18.6. So the planner's model has no term for calls.

## A slow machine, and a cut

A twentieth of the rows, on 34 machines with about 30 workers each. The store had 29 others. The last four rows ran on the same machines. At least one run of each cell was verified, but not those of 493d090c and of one second server.

| Version | Clean, s | One machine at 40 Mbit/s | Times, of the medians |
|---|---|---|--:|
| 8de52a60 | 12.6, 11.4 | 50.9, 42.7 | 3.9 |
| fbaf9e34, with the starved machines of turn A | 20.4, 17.2, 17.4 | 33.4, 36.3, 28.0 | 1.9 |
| 76c908ed, without them | 18.9, 17.6 | 24.8, 22.0, 25.2 | **1.36** |
| 493d090c | | 69.8 | |
| Four second servers for a rank, and not 16 (7af46509) | | 18.6, 19.5, 20.2, 23.2 | 1.09 |
| One | | 29.3 | |

The machine was found after 1.3 s, and no clean run had a verdict. What is left is the 464 second servers of its 29 ranks. Each asks every maker, and is asked in every wave, so the job makes 6.8 million calls for 3.7.

**Four second servers would meet the goal of 1.25, and are not in the tree.** Two of those runs were verified. But each such server then takes a quarter of a dead rank's table and of its answers. We have not timed that at full size, nor tried it where memory is tight, and nobody has tried to break it.
The next try is to choose their number by the size of a rank's table, which the dealer and the workers must agree on.

Behind symmetric gateways, the cut cost 1.07 times at 8de52a60, for a goal of 1.3. That is one pair of runs, and 9 s of the clean one were tidying.

## Each change by itself

| Change | Gains | On |
|---|---|---|
| [Rounds that run on](rounds-that-run-on.md) | 8 s of 104 | The congested stand-in |
| [A quorum before second servers](agreeing-who-is-slow.md) | 7 s of 110, and 13 of 142 | The same, and with starved workers |
| [The build comes first](the-build-comes-first.md) | Nothing, and 10 s of 129 | The same two |
| [Two downloads](two-downloads.md) | 3 s of 100 | The congested stand-in |
| [A choked machine counts as missing](choked-machines.md) | 30 s of 92 | `bench/slow-machine` |
| The round is saved without it | 14 to 17 s of 24 | A short job there |
| [Hosts are filled by columns](columns-on-machines.md) | 3 s of 48, and 11 of 62 | `bench/slow-machine`, clean and slow |
| [Fewer trips through the store](fewer-trips-through-the-store.md) | 5 s of 29, and 9 to 17 of 47 with a cut | The model behind symmetric gateways |
| [Saved morsels](steady-deaths.md) | 2.3 times a clean run, for 4.8 | Six drawn shuffles with deaths |
| [Portions that fit the links](unequal-links.md), with the changes beside them | 1.28 times, for 1.53 | 24 drawn joins |
| Publishing does not list the working files | 0.3 s for each listing | A local SeaweedFS |

## What must not get slower

In turns, on a quiet machine of 32 cores. Each version has its own model, and ours now cuts the build into pieces of their true size.

| Seconds | 493d090c | df4c6ead | 493d090c again | 76c908ed |
|---|---|---|---|---|
| `model:flat` | 13.3, 12.8, 13.0 | 13.1, 12.8, 13.2 | 13.0, 13.0, 13.0 | 13.1, 18.8, 12.6 |
| `model:burst` | 7.5, 7.7, 7.4 | 8.0, 7.4, 7.2 | 7.5, 7.9, 7.9 | 7.7, 10.0, 7.4 |
| `model:faults` | 14.6, 13.9, 13.7 | 15.8, 13.9, 13.9 | 14.4, 14.7, 13.7 | 14.0, 19.0, 14.3 |
| `slice:flat` | 10.6, 10.1, 10.7 | 11.0, 9.8, 10.4 | 11.0, 15.9, 10.7 | 9.8, 16.3, 10.3 |
| All of `faults`, six at a time | 96.7, 92.9, 94.1 | 92.7, 89.1, 90.7 | | |

In the second of the later turns the machine's host took much of its CPU, and 76c908ed's model said `SHORT_OF_CPU`.
Among the faults, a slow link gains about a second, and an early death every 2 s gains 2.4. Three early slow links took 1.7 s longer in the median, and an early loss of the store 0.8.

## What stands in the way

| | The measurement |
|---|---|
| **Bytes.** In the best run they alone take 61 s at the job's best rate, and 0.75 would allow 77 | 954 GB moved for 782. Second hops are most of the rest, and [shortcuts lost](one-hop.md) |
| **The two ends, which are [one machine's CPU](the-ends-of-a-full-size-run.md)** | 5.2 s of planning, 6.0 of publishing and 2.2 of tidying, of 83 |
| **The build's tail** | The network runs at half to two thirds for 6 to 18 s before the first lookups |
| **Second servers for machines that are only short of CPU** | 1.76 million requests in turn B, and a run 31 s longer than turn C's. We did not try it without them |
| **A slow machine that is also a part of the store** | Turn A. No other worker can read its bytes sooner |
