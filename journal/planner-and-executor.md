# A planner, an executor and one cost function

**Problem.** `join` was one package of 29 files, in which code for the coordinator and code for workers shared types and fields. Five models
of cost chose the plan, the rounds, the shares, the number of workers and the dry run's figures. They disagreed, and even started from different limits:
`Lambda{}` gave the estimate a link's rate, and the job none.

## The split

`planner` runs in the coordinator and `exec` in the workers. Neither imports the other. `spec` has what they say to each other: a task and a share for each rank
one way, and a result the other. The planner's tests need no worker. The limits are resolved once, at submission, into one value that all are given.

The split alone added lines, since every package has its imports and every exported name its comment. The [deletions](deletions.md) only just paid for it.

## One cost function

The join describes a round as phases of bytes and CPU time, and the platform's model turns those into seconds. The same call chooses the plan, the
waves and the rounds, sets the times after which a rank leaves its rows, and gives `--workers auto` and `--dry-run` their figures. One factor, learned from
the rounds so far, corrects it for a slow platform.

**It first chose the shuffle for the slice**, at 8.0 s against 8.8. Measured, the shuffle's round took 9.4 to 9.8 s. Its sampling round added 6 s under the limit on requests,
for 21 s and 160 requests a worker. The function now counts the sampling round, and the lookup wins if it is within a fifth, since only there can others finish a slow rank's rows.
The two plans are close on the slice, so a table a little different may be shuffled.

The keys in a wave are estimated from the pilot sample by Heaps' law, which allows for uneven keys.

## The start

Planning the scale model's 5,000 files takes 3.8 s on the test machines, of which 2.4 are footers and 0.65 the listing.

| Tried | Result |
|---|---|
| Ask for as much of a footer as its siblings had, 8 KiB in place of 64 | 2.5 s. The test store answers 2,000 requests a second from one machine, whatever their size. Reverted |
| A full mesh, to spare the grid's second hop | 94 s to form on 1,000 workers with half a core each. The grid stays |
| [Spares](spares.md) | Kept |

**Not built:** shares cut from the listing alone, with footers read by the workers. Cold starts end after about 2.2 s, so it could gain at most 1.7 s, and
what can be refused would need a round of its own.
