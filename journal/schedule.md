# Scheduling work that belongs to no rank

**Problem.** The old planner kept its state by rank: a split, a partition in that rank's checkpoint, and whether it had decided its build rows. So a round needed every rank, and a
job its first number of them. On [the engine](engine-types.md) a rank may report nothing, any set of ranks may be there for the next round, and every row must still count once.

The planner's estimates moved unchanged to `plan/planner`. What must be right, and not just fast, became `schedule`, which has no estimate and no I/O.

## Which results count

| Rule | |
|---|---|
| Ranks report whatever they did, and the set without overlap that leaves the least counts | This was built and tested first, as weighted interval scheduling. A second server's one bucket overlaps its owner's sixteen, so every count would have had to be by bucket |
| **A rank reports only on what it was given** | No two results overlap, so nothing is chosen. Second copies within a round are answers, which leave no trace, and files get theirs in a later round |

So `schedule.Count` was deleted before anything used it. It would be needed again if rows were copied within a round. The price is that the buckets of an owner that dies before it reports are filled
again in the next round, even if their second servers have them. That round is needed anyway, for its rows and its match flags.

## Three units of work

| Work | Unit | If it is left |
|---|---|---|
| A lookup's rows | A rank's range | It is cut anew, for up to 16 others |
| A *pass*: a round's morsels of the build table, or of a shuffled probe table | A bucket, with all those morsels | The same morsels are made again for the buckets that lack them, before any new ones |
| Deciding the build rows | A bucket | It is offered in every round that has all remaining rows |

A maker may die after its rows were fetched, and its counts would die with it. So they travel with the rows, to one bucket, and makers report nothing.

We had assumed that the same morsels give the same rows. They do only with the same sizes: a semi join's combiner drains when it is full, and what it has sent so far picks the line of a heavy key's grid.
With another size, a row could reach both a bucket that had the pass and one that lacked it. A pass therefore keeps the sizes of its first round.

## Lost match flags

| A server reports | Size of a round's reports |
|---|---|
| The spans of rows whose keys it has heard | A round takes a slice of every split, so that is ranks squared: a million spans for the main job |
| A bit for each rank that it has not heard, as before | 2 MB at 4,000 ranks, after one death of the last rank |
| **Those ranks as at most 64 ranges, widened if there are more** | Under 250 bytes a rank |

Widening is safe because a flag can be set twice. For the same reason the schedule keeps one set of buckets that lack keys, and one of morsels whose keys some lack, and tells all of those buckets of all
of those morsels. It does not keep which lacks which. Lost flags cost a second reading of some keys, and never a file.

## Why a job ends

The old rule was that rows which were left once cannot be left again. A death in a leftover round then cost a whole replay. Now work may be left until two rounds in a row have counted nothing,
and ranks may be closed until eight have. This bound is needed: the coordinator counts errors by round, so work that kills every worker, and that each successor leaves, would go round for ever.

A rank that was late is away for 1, 2, 4 and more rounds. One that stays slow is tried in rounds 0, 2, 5, 10 and 19. Ranks are not sent away if they are over half of those that are there, or if the rest could not hold the build table.

## What it costs

Planning one round of the main job for 1,000 ranks, three times in turn on a busy machine:

| | ms | State in the log, KB |
|---|--:|--:|
| Before | 12.8 to 14.4 | 249 |
| Now | 17.3 to 18.9 | 289 |

That rehearsal has one byte for where a rank's buckets are, and a real one has a key and a hash. At 4,000 ranks the state first passed its test's 400 KiB, with 432. Keeping the length of each slice, and not its span, brought it back.
What all ranks get grew from under 1 KiB to 1.8, since it now has the stages.

A rank writes one range of rows in a round, so that its file keeps the table's order. That has a price after a change of size: going from 4 workers to 1 took four leftover rounds, and more workers
help with the splits only when there are two for each ([since then](a-slow-half.md#ranks-that-come-late), a third more). Several ranges a rank would cure both, for a file each.

## Tests

A model does the work on paper, from the shares alone, and knows which row has met which bucket. It draws absent and closed ranks, left work, unheard keys, lost flags, rounds that are given up, changes of size,
and a lookup that turns into a shuffle. It passed 100,000 seeds (`go test ./internal/engine/schedule -seeds 100000`). It found no bug in the schedule, so we broke that on purpose:

| Break | Seeds of 500 that failed |
|---|--:|
| A lookup's flags that were not saved are taken to be whole | 69 |
| A shuffle's likewise | 116 |
| Keys that were told count although the flags were not saved | 71 |
| Unheard ranks are ignored | 62 |
| Rows that were left are dropped | 83 |
| Buckets are decided before the last rows | 162 |
| A pass is done again for all buckets | 275 |

The one bug was outside the model. Resuming real joins on 1, 3 and 11 workers showed that a second sampling round was sent the grids of the first, which named partitions that no longer existed.

## An independent review

It drew about 370 joins for the real command, on directories and on S3, and compared rows, order and the counts of unmatched rows with DuckDB's. They had kills, freezes, slow links, quotas and takeovers, and were resumed with other
workers, memory and exchanges. None was wrong. `go test ./join -run Drawn -seeds N` does the like in one process, with tiny pages, a grid for every key and lost objects. One of its first 300 seeds failed, and none of 500 afterwards.
The other faults below came from reading, and from `make memory` on a busy machine. Drawn tables were too small to find them.

| Found | How it showed | Remedy |
|---|---|---|
| A build that began anew after a change of size kept the grids of the old partitions | 11,663 of 15,000 rows were decided. The last check caught that, but would not have without a grid of several lines | The grids are sampled again, and a router refuses a staying key that some partition lacks |
| A pass that outlasted its workers was never made smaller | A shuffle with lives of 12 s failed, which had taken 53 s before the engine | A pass that nobody took goes back to the splits. Otherwise each rank gets half of its buckets. It took 53 s again |
| An overflow after any row was written failed the job | The rank that gets a heavy key is also the one that is late, so this needs no fault | `Plan.DiscardAll`, and the job begins anew |
| A second server's buffers were not counted, and one bucket had those of sixteen | With 40% of 64 workers frozen in turn, 74 were killed for their memory in 30 s | Buffers go by buckets, and are reserved with the expected rows before any are fetched. None was killed |
| A table that had overflowed took rows again once another left its room | A nil pointer | It stays overflowed |
| Through the store, a maker reported its own counts | A pass that was left open and resumed with `--exchange store` did not add up | Counts travel to one bucket, as with requests |

For the late overflow, we also thought of counting no row until the whole build has fitted. That would make a slow link in the build cost a shuffle its whole round.

It left one cost. After a change to far fewer workers, each old split still takes a round of its own, since a file has one range of rows.
