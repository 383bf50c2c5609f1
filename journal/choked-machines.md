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
askers turn to second servers at once, the dealer gives its rows to others, and the next plan leaves it out. Only the verdict was lacking. The workers stay, and what they finish still counts.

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

## What stands in the way

- **The sound machines have a sixteenth more to do,** and read about 200 MB more for second copies, of 800. Their links still idle for 2 to 3 s while a few second makers each read a whole piece.
- **A shuffle's round of samples and its first pass wait for the verdict,** which is long in a job of 19 s.
- Nothing is found while a machine asks nothing of the store, nor where all workers call from one address, nor above a quarter of the usual rate. Askers and pings then work as before.
