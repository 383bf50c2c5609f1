# Requests that corners merge, and three loops that fed on load

Merging was later [deleted](four-thousand-ranks.md#few-holders-and-no-merging). The rules against the three loops remain.

**The problem.** Since fills and lookups became [calls](calls.md), the scale model's workers took 2,440 s of CPU where they had taken 1,620. We set out to profile that on one machine,
and the first two clean joins, on 400 and 256 ranks, never ended. The first replaced 274 healthy workers in two minutes. That is the run which [we could not explain](second-copies-at-scale.md).

*Tiny* is 2M x 300k rows by lookup. *Capped* is 60M x 9M on 400 ranks at 12 Mbit/s. Both are on the grid, with a directory for a store.

## Three loops

| Under load | Which costs | Now |
|---|---|---|
| A heartbeat is 0.4 s late, so the rank is missing | Every asker turns to 16 second servers, and each of those asks every maker: 32 calls for each rank of the job. Thousands of goroutines then stand before the next heartbeat | A worker whose kernel answers is excused by how many are late with it, and by the gaps that many have come back from. A death is noticed as soon as before |
| Second servers fetch all at once | They crowd out the owners' fetches, so more owners are late. After 30 s one owner of 256 had its rows | They have about 1,024 calls open in a rank. Above 64 ranks the rank's own fill comes first, for up to 10 ms a rank. They then look again whether the owner has saved the rows |
| A corner answers a ping 0.4 s later than three times the median | Every flow through it is reported lost, in a write of its own, to both ends, and they query each other | At most an eighth of the corners are slow. Flows that end at the corner are not reported, since they have no other way. Reports and the answers to pings share writes |

We also gave a call one goroutine at each end, where it had four or five in all, and let a tick check 128 requests and not all. Growing stacks had been a fifth of the collapsing run's profile.

On 256 ranks and 12 busy cores, the job first ended with the excuse for past gaps and fewer goroutines, which we did not try apart. The corners' rules by themselves then took its writes from
342, 399 and 440 thousand to 231 and 175, and its queries from 87 to 152 thousand to 24 and 17.

## Merging

That left a call for each pair. With tiny tables one carried 133 bytes each way, and no part of its cost stood out: writes had 17% of the profile, allocation 19%, and stacks 7%.

| Design | |
|---|---|
| A frame that holds the frames of one write | Fewer frames by name only. Each would still be routed, and have its goroutines. It saves 45 bytes a frame, or 0.2 s of the scale model's link. Not built |
| Longer waits at the corner | Saves only writes, and a call is held four times. Not built |
| Corners that sort rows, and merge their row's keys | The only one with no work for each pair. But a second maker could no longer continue at a piece, and every answer would depend on a corner. Not built |
| **Bundles of requests, as a first try** | One call for each column, and from the corner one for each server. A pair costs a handler's turn in a loop. Requests may be handled twice anyway, so whatever is overdue is just asked for again by itself, and the rules for second copies stay as they were |

- **Only small messages.** A corner holds a column's replies until it has all, so large ones would need memory and leave links idle. The main job's 1,000 ranks have about 90 kB for each pair, and merge nothing. The scale model and 4,000 ranks should.
- **A corner sends what it has after 100 ms,** unless its last batch is still unanswered. So batches grow by themselves when the servers are busy.
- **Our first version let only the asker give up,** on a whole column if any of its ranks was missing. A few missing ranks would then undo all merging. Now the corner gives up on one server, in half the time that its askers give it.
- Grids of any size merge, so that the fault tests on nine ranks run what a thousand do.

## What each gained

On 32 cores with nothing else to do. Each pair of rows ran in turns, on one machine. Frames include the forwarded ones.

| | Seconds | Workers' CPU, s | Frames, millions | Writes, thousands | Second requests |
|---|---|---|---|---|---|
| *Tiny* on 500, at first | Stopped at 22, three times | Over 480 | | | |
| With the loops cut, and fewer goroutines | 8.7, 7.8, 8.1 | 201, 173, 183 | 2.3 to 2.8 | 410 to 505 | 157 to 1,355 |
| The same | 11.7, 8.7, 8.1 | 267, 203, 185 | 2.2 to 2.7 | 409 to 476 | 471 to 1,289 |
| Merged | 5.6, 5.6, 5.3 | 109, 106, 107 | 0.3 | 199 to 213 | 0 |
| *Capped*, at first | 15.3, 13.6, 16.1 | 385, 339, 411 | 2.2 to 3.7 | 744 to 1,030 | 4,073 to 24,377 |
| With the loops cut, and fewer goroutines | 13.8, 13.1, 13.5 | 328, 314, 330 | 1.8 to 1.9 | 589 to 617 | 1,313 to 2,719 |
| The same | 15.9, 13.4, 13.5 | 412, 330, 340 | 1.8 to 2.2 | 590 to 641 | 1,235 to 3,408 |
| Merged, as about half of its calls were | 14.3, 13.8, 14.5 | 338, 317, 327 | 1.0 | 489 to 515 | 1 to 34 |

So merging gained no time in *capped*, and may have lost a little. On 100 ranks an early death took 5.5 s with it and 5.1 without, and a slow link 13.5 and 14.7, in single runs.

**We have not shown that 2,000 ranks cost at most nine times what 500 do.** A test shows that merged calls grow with the square root. But 1,000 ranks on those cores took 20 to 25 s, 496 to 614 s of CPU and
3.3 to 4.8 million frames, since some were always late, and second copies are not merged. The excuse for workers that are late together, and filling the own buckets first, came after that.
On a machine whose host withheld a sixth to two fifths of its time, they left the frames at 3.2 to 3.3 million:

| *Tiny*, seconds (CPU) | 767092a9, with all-to-alls | Now |
|---|---|---|
| 500 | 20.3 (250), 11.8 (146), 9.9 (132) | 17.8 (242), 12.1 (181), 10.1 (162) |
| 1,000, verified | 45.7 (663), 30.8 (506) | 52.2 (875), 31.1 (658) |
| 2,000 | Stopped at 80 s, of which the launch took 77 | The same |

## Looked at, and left

- **Compressing tiny pieces** is the largest cost that is left in *capped*: 13% to pack and 5% to unpack, of which Zstandard has 11. Cutting a partition into buckets has 4%, partly the same.
  But the scale model waits for its links, so bytes are dearer there.
- **The coordinator** is not what grows. At 300 ranks no process had over 0.5 s of CPU. The log has 0.7 kB a rank for a plan, and 1.3 kB for its results.
- **Planning** 5,000 files took 1.5 s and 3.2 s of CPU as a dry run, for 16, 1,000 and 4,000 workers alike. Half of that reads footers. On many machines it and publishing go [at the test store's pace](start-and-end.md).

## On 1,000 workers

**The question.** One machine cannot run 1,000 workers without starving them. With cores enough, on the scale model: what do merging and the shorter start gain against b816a44,
does `--topology hybrid` beat the grid, and where do the seconds of ten late deaths go?

64 machines of 8 cores, one run each. The first three rows are from one set of machines, at df2eb0e7, and were verified. The others are from another, at 229476c8, and were not.

| | Seconds | The first round, s | Built: median, last | Workers' CPU, s | Data frames, millions |
|---|--:|--:|---|--:|--:|
| b816a44 | 26.0 | | | | |
| Merged up to 16 KiB | **39.3** | | | | |
| The same, with the faults | 53.1 | | | | |
| Merged up to 16 KiB | 29.7 | 20.5 | 4.7, 8.6 | 2,140 | 3.0 |
| Not merged | 25.0 | 17.3 | 4.4, 5.2 | 2,251 | 8.0 |
| The same, with the faults | 32.5 | 18.8, and 2.6 for a leftover round | 5.6, 7.1 | 2,559 | 9.0 |
| The same, clean, with `--topology hybrid` | Stopped after 70 | | The first at 39 | | |

The reports of the first set were lost: we gave the machines back before we had seen that fetching them had failed. A hybrid run did not end there either.

- **Merging lost where it was meant to win.** It saved 5% of the CPU, and cost 3 s. We suppose that is because a bundle is stored and forwarded whole, four times, and waits for the slowest of 32 ranks twice.
  *Capped* on one machine had hinted at that. Only replies of up to 512 bytes are now merged, as in *tiny*, where it won. The scale model's have 1 to 2 kB.
- **Shortcuts collapse** when 16 workers share a machine. We did not find out why: the cores were half idle. They stayed off until [the model showed a cause](one-hop.md).
- **The faults now cost one leftover round, not two.** The rounds took 4.1 s longer. The other 3.4 s were before and after them, at the test store's pace.
- **Of the clean 25 s,** 5.8 pass before the round, while the store's leader is the busiest process on the coordinator's machine. The median rank has written at 13.9 s and the last at 17.1. Publishing and tidying take 1.9.

## An independent review

At first each hop checked only the call that it got. An older attempt could not get through, since every hop compares it. But a corner holds a reply until the rest of the bundle has come. So an asker could take one from a
worker that it knew to be replaced, and a server a request. No answer was wrong by that, since any holder of a bucket gives the same. It did break the fourth promise as it is worded.
Each request and reply now carries its author's incarnation, in about 5 bytes. One that is dropped is asked for again singly.

On the real system, 76 joins on 3 to 17 ranks of the grid or the hybrid topology were exact under drawn faults. For 39 of them the planner was made to spill, and to download files of any size ahead. Ten of those were rolled back.

## With only tiny replies merged

**The question.** Is the loss gone, in turns against b816a44 and verified, and what do the burst and the faults take now?

At b1445565, in turns and verified: 24.1, 24.6 and 27.0 s, against b816a44's 21.2, 20.9 and 20.6. With the faults, 29.7 and 27.1.
[These runs](../bench/results/scale-model-steps.json) are kept, and so are [those of 6687ac4d](../bench/results/scale-model-engine.json).

- **The first round is about as fast as the old one's:** 15.8, 15.7 and 16.7 s, against 15.6, 16.0 and 14.9. Its median rank has written 0.3 to 1.3 s sooner.
- **The loss is around it.** Two runs had a leftover round, and [the listing was slow](many-files.md#guesses-can-be-slow). Our dry runs that found this were meant to fall between the timed runs, and may have touched one.
- **The burst has no figure,** and neither has the changed listing: [the store stopped returning the tables](bugs/seaweedfs-lost-files-at-a-vacuum.md). b816a44 had just taken 17.5 s with the burst, which could not be verified.
