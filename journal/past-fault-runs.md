# Past fault runs, and what each suite draws

This is how things stood at 835bd5d0, in more detail than the manual keeps. [faults.md](../docs/faults.md) says what is true now.

Each run is a real `lockstep join` on real processes behind NAT. Its output is compared with DuckDB's,
and its record is judged against [the promises](../test/PROMISES.md).

| Command | Runs | Takes |
|---|---|---|
| `make faults` | The fixed scenarios on 8 workers, each named for what it does. Part of `make test` | 4 minutes on 32 cores |
| `make campaign` | 100 joins with faults drawn from new seeds | 12 to 17 minutes, 7 GB of disk |
| `make drawn` | 100 joins of [hard tables](#drawn-jobs), of every kind, that are also resumed, rolled back or overwritten | About 12 minutes |
| `make reuse` | 645 pairs of joins in one location, which is emptied while the first is paused; 20 in which the second overwrites the first; and the same simulated at every request. A few of each are part of `make test` | 35 minutes on 8 cores |
| `make review` | All four; the fixed scenarios again with the shuffle plan; and with each plan, 70 small joins whose faults never heal | About an hour |
| `make simulate` | No real process: 1,000,000 seeds of [the simulator](simulator.md). It lists those that show [a known issue](bugs/healthy_workers_replaced.md) as expected failures | About an hour on 12 cores, 11 GB of memory |
| `make long-run` | One join under the real limits, slowed by its links | Half an hour, little CPU |

A run that fails leaves its record under `build/faults`: the command, the faults, the events, the
store's requests and the log. That is a bug in the system. Fix it there, and do not change the run or
repeat it until it passes. To run one again:

    cd test && go test ./faults -run TestFaults/addresses-reused -keep
    cd test && go test ./faults -run TestFaults/drawn -drawn 1 -seed 1052 -keep
    make campaign FLAGS="--seed 1032 --data-seed 1000 --runs 1"

A seed fixes the faults and their triggers, but not the timing.

A script that must act before its job ends has the lab *hold* the job: all its workers are frozen, with no place in the quota for others.
`-lag 6s` makes every script that late, and none may fail for it. The fixed scenarios start up to 400 workers at once;
`AT_ONCE=11` keeps them under 100.

A fixed scenario joins by lookup in seven rounds, or by shuffle with `-plan shuffle`. Those whose names end in
`by-shuffle` always shuffle. Those with `in-one-round` build and probe in one round, as a small job does by default,
and no death may make them redo it. Those with `-join-` are outer joins, whose faults fall around the last probe round.
A campaign's seed chooses the kind of join, the plan, and one, two or five probe rounds.
The campaigns of 100 below are older than that: all their jobs were inner joins that shuffled, in seven rounds.

All figures below are from one 32-core machine that was busy with other work, so the times say little.
[The journal](independent-review.md) has what went wrong along the way.

## The last check

An independent review drew jobs and faults from new seeds, recorded what clients sent and got back, and judged that against the promises. It also ran its 138 cases, each of which showed a bug at `b816a44`.

| Commit | Runs in 15 minutes | Cases |
|---|---|---|
| `313b2ec` | 253, all exact | All hold |
| `8afa3d4` | 238, of which 237 were exact. **[One timed out](bugs/two-slow-workers-of-four-are-kept.md)**, which is fixed | 137 hold, and the conditions of one did not come about |
| `3ac4736` | 132, all exact, at a load average of up to 550 | All hold |
| `cdcdc1b` | 217, all exact, with no promise broken | All hold |
| `20f2e1c` | 154, all exact | 137 hold, and the conditions of one did not come about |
| `fc04f53` | 273, all exact | All hold |
| `205dc6a` | 202, of which 201 were exact. **[One timed out](bugs/storm-outlasts-the-round-timeout.md)**, which is fixed | 137 hold, and the conditions of one did not come about |
| `e1e8d71` | 398, all exact | All hold |
| `cf7245c` | 257, all exact, with no promise broken | 137 hold, and the conditions of one did not come about |
| `ce8a612` | 186, all exact | 137 hold, and the conditions of one did not come about |
| `2c1eaee` | 140, all exact. In 85 more, **[`status` once counted a round too few](bugs/status-falls-after-ctrl-c.md)**, which is fixed | All hold |
| `25f7e05` | 194 in 20 minutes, all exact, with no promise broken | All hold |
| `1b74172` | 150, all exact, with no promise broken | 150 of 162 hold. The other 12 are of limits and kinds of input that are not handled yet |
| `671ff66` | 78 in 8 minutes, with no wrong output. One was flagged because `status` failed while the review had paused the store, which is right | The same |
| `f24826f` | 129, all exact, with no promise broken. So were 100 at `a4016f8` that aimed at second copies, closings, changes of size and outages | At `a4016f8`, 150 of 162 hold, three of them as ported to today's code. 3 no longer compile, and held once ported. 8 are of limits and inputs that are not handled yet. In one, [workers were killed for their memory](bugs/wide-rows-kill-workers-that-fill-by-pull.md), which is fixed |

The review also aimed at the newest fixes. At `3ac4736` that found five bugs, which are fixed or narrowed. At `cdcdc1b` it found four, which are fixed. At the five later commits it found 11, 7, 4, 1 and 1. The last, and parts of some others, are [known issues](../README.md#known-issues).

At `2c1eaee`, independent testers with checkers of their own attacked the core, the clients, the operator's tools and the newest fixes, and found 32 bugs. Others then attacked each fix, and found 24 more, most of them made by a fix or left by it.
Each is fixed or among the known issues. Nearly every such pass found something, so more are likely to be left.

At `25f7e05`, `make more-faults`, `make faults`, `make campaign`, `make drawn`, `make reuse`, `make stores`, `make interop` and `make fuzz` ran once each, and passed. The only later change outside tests and documents is [one to the lab](bugs/stopped-command-stalls-a-normal-users-job.md), which a normal user's `make test` led to.
100,000 seeds of each of the simulator's setups passed at `9526a3a`, in 9 minutes on 8 cores.

These ran once each, on commits between `80a9933` and `cdcdc1b`, and all passed: `make drawn` and `make campaign` (100 exact of 100 each, at `e3808f2`), `make more-faults` (at `6fff36e`), `make reuse`, `make stores`, `make interop`, and every fuzz target for its minute.
At `cdcdc1b`, a shuffle of 5M x 750k rows on 1,000 workers of one machine was exact four times of four, and no healthy worker was replaced:

| Topology | Faults | Seconds | Replaced |
|---|---|--:|---|
| Grid | Ten silent deaths and a takeover | 33 | The ten |
| Full mesh | None | 81 | None |
| Grid | One worker loses half of its packets | 72 | None |
| Grid | Twenty do | 150 | The twenty, but [only after 132 s](bugs/trickles-add-up-in-a-large-job.md) |

## The check before the fixes

An independent review ran these at `58a9855` with its own fix, four suites at a time, at a load average of up to 190. Every output was DuckDB's.
**Three runs failed**, and reading the code found [a wrong answer](independent-review.md#a-seventh-review-milestones-filters-and-limits), which is fixed.

| Runs | Passed |
|---|---|
| Fixed scenarios, by lookup and by shuffle | **All but `all-links-lossy-alike`**, which replaced a healthy worker in both. At `92cc663`, by lookup, all passed |
| `leftover-*` and `milestone-*`, with each of their joins | 203 of 203 |
| Drawn jobs on new seeds | 100 of 100 |
| Faults that never heal | 140 of 140, by both plans |
| A campaign on new seeds | 15 of 15 |
| A location that is reused | **644 of 645**, by the test's mistake |

## The check after the redesign

An independent review ran these once at `ca6f7ef`, after the join's redesign, and again at `8062de4`, where the rule for slow workers had changed.
The load average was up to 200, and then about 30. Every output was DuckDB's, and none of the five promises was broken. **Two runs failed at `8062de4`.**

| Runs | At `ca6f7ef` | At `8062de4` |
|---|---|---|
| Fixed scenarios, by lookup | **153 of 154**: in `a-straggler-on-a-lossy-link` nobody was replaced | **154 of 156**: `all-links-lossy-alike` and `links-too-slow-to-answer-on` each replaced a healthy worker |
| By shuffle | 154 of 154 | 156 of 156 |
| [Rows that change rank](#rows-that-change-rank), for every kind and topology | 144 of 144 | 146 of 146 |
| [Drawn jobs](#drawn-jobs) on new seeds, a third with rows that change rank | 120 of 120 | 45 of 45 |
| Faults that never heal | 140 of 140, by both plans | 30 of 30, by shuffle |

The campaign and `make reuse` were not run.

## The check before the redesign

An independent review ran the parts of `make review` once at `cc7d2c7`, and a shorter check at `5306aea`, where only `gen` and the tests had changed.
Every output was DuckDB's, and none of the five promises was broken. **Two runs failed, and neither is fixed or was run again.**

| [Runs](../bench/results/faults-review-kinds.txt) | At `cc7d2c7` | At `5306aea` |
|---|---|---|
| Fixed scenarios, by lookup | 136 of 136 | The 8 outer joins: all passed |
| By shuffle, without 32 that name their own plan | **103 of 104** | Not run |
| A campaign on new seeds, of all six kinds | [26 of 26](../bench/results/faults-campaign-kinds.json) | Not run |
| [Drawn jobs](#drawn-jobs) on new seeds | 50 of 50 | 6 of 6 |
| Faults that never heal | Not run | 40 of 40: 20 with each plan |
| A location that is reused | **644 of 645** | Not run |
| `--overwrite` with a frozen coordinator | 20 of 20 | Not run |
| The location's simulator, on every pair of steps | Passed | Not run |

- `a-straggler-short-of-cpu`, by shuffle: the throttled worker sent no heartbeat for 3 s, so it was replaced as frozen and not as a straggler. The output was exact.
- `TestReuse/four-rounds/s3/publish-last-file/everyone/in-mid-job`: the test gives the store 100 ms to finish the old job's requests before it empties the
  location, and three took over 300 ms. The new job found a file of the old one and refused the location, which is right. The test now waits for them.

The campaign, the drawn jobs and the faults that never heal were cut from 100, 100 and 140 runs to fit the time. Other tests shared the machine: where it was
recorded, the load average was 45 to 70 for the scenarios by lookup, about 180 at the first failure, and up to 577 for the drawn jobs.

## Earlier checks

These were all of inner joins. An independent review ran the parts of `make review` at `e457059`, fixed what failed, and ran them again from a fresh clone at `ead3e19`.
Every output was DuckDB's, and no promise was broken. The campaigns were cut from 100 runs to fit the time.

    make -k -j2 -Oline review AT_ONCE=11 FLAGS="--runs 40 --at-once 2"    # under 200 workers at once

| [Runs](../bench/results/faults-review.txt) | At `e457059` | At `ead3e19` |
|---|---|---|
| Fixed scenarios, by lookup | 116 of 116 | 124 of 124 |
| The same by shuffle | **115 of 116**: a healthy worker was replaced | 124 of 124 |
| Faults that never heal, 70 with each plan | 140 of 140 | 140 of 140 |
| A campaign on new seeds | [44 of 44](../bench/results/faults-campaign-both-plans-first.json) | [40 of 40](../bench/results/faults-campaign-both-plans.json) |
| A location that is reused | 645 of 645 | 645 of 645 |
| `--overwrite` with a frozen coordinator | 19 of 20, by the test's mistake | 20 of 20 |
| The location's simulator, on every pair of steps | Not run | Passed |

The check before it, at `de6b7fe`, passed at the first try: 69 fixed runs, the campaign below, and 70 runs whose faults never heal.

## Rows that change rank

Each `leftover-*` scenario is a lookup on links so slow that a rank which loses a few seconds leaves its rows to a leftover round. A worker dies
early or late, is late, wakes from a freeze, has a slow link or loses the store; or workers, coordinators or everything die in the leftover round.
`make faults` runs each of the twelve with one kind of join and one topology, and `make more-faults` with all: 144 runs. Over half of
those have a sorted table, whose order must be kept. Two more stage a takeover that forgets that a rank left its rows, and two a late worker with `--exchange store`. No round may be redone.
Every second seed of `make drawn` adds such a job with drawn faults, in up to three probe rounds.

The eleven `buckets-*` stories use the same tables, and kill workers once all have saved their buckets. `make more-faults` runs each with five joins,
and the other seeds of `make drawn` add a job whose faults fall around that moment. A small program plays the same stories around its milestone.

In `copies-*` a worker becomes slow, freezes or dies as the build begins, and the report must show that others answered for it.
In `*-loses-match-flags-*` a rank answers all its requests but cannot save its flags, so the keys must be told again.

## Drawn jobs

The campaign's tables have no NULL key and no heavy build key. In `make drawn`, a seed chooses all of these:

| Part | Choices |
|---|---|
| Tables | 600,000 and 150,000 rows, either on the left, sorted or not. Keys that are heavy in one table and absent, single or heavy in the other; NULL keys on either side; integer, string and two-column keys. One pair in ten makes a build overflow |
| Join | Every kind, with `LEFT=RIGHT` and chosen columns |
| Job | Either plan, 2 to 13 workers of 128 MiB to 1 GiB, one to five probe rounds, both topologies, exchanges and ways of recovering, a directory, S3 or the cloud model. One in ten has lives of 15 s |
| Faults | Four to eight: mostly kills, and freezes, cut-offs, loss, flushes, duplicates and dead coordinators |
| Besides | Nothing; or everything is killed and the job resumed, perhaps with files damaged; checkpoints are damaged under the running job; an upload is lost; the store answers 503; or the location holds another kind of join, which is refused and then overwritten |

The report's counts of rows without a partner must be DuckDB's too, so even an inner join checks the match flags.

Each seed also draws a join that spills, on 2 to 4 workers of 64 MiB, with keys that are each too large for one. It may be killed twice, and resumed on 1 to 6 workers of 64 MiB to 1 GiB.
No worker may be killed for its memory, and nothing left in the store. `make spilling` runs one of each kind with tables of ten times the workers' memory.

## The campaign

Each run joins 20M x 3M rows on 32 workers with 625 Mbit/s links, in seven rounds, three runs at a
time. Five faults are drawn for it, and it counts if three are injected. The seed also chooses between a directory
and S3, the two topologies, four sorts of NAT and the two exchanges. One data set serves a campaign.

At commit `de6b7fe` ([every run](../bench/results/faults-campaign.json)):

100 runs from seed 1799078899000, 100 of them with 3 or more faults injected: **100 exact, 0 unfinished, 0 wrong**.
143 workers and 42 coordinators were replaced, and 4083047 facts checked. A run took 13.9 s at the median and 30.9 s at worst.

| Phase of the job | worker | coordinator | rendezvous | relay | whole network |
|---|--:|--:|--:|--:|--:|
| 0 launch | 34 | 11 | 9 | 5 | 4 |
| 1 sampling | 34 | 11 | 8 | 8 | 9 |
| 2 build | 38 | 9 | 5 | 8 | 6 |
| 3 probe | 26 | 9 | 4 | 7 | 1 |
| 4 probe | 28 | 9 | 3 | 2 | 3 |
| 5 probe | 20 | 4 | 4 | 8 | 7 |
| 6 probe | 26 | 7 | 11 | 7 | 8 |
| 7 probe | 32 | 11 | 3 | 4 | 5 |
| 8 commit | 38 | 17 | 4 | 8 | 8 |

| Fault | worker | coordinator | rendezvous | relay | whole network |
|---|--:|--:|--:|--:|--:|
| blackhole | 0 | 0 | 0 | 0 | 28 |
| cut-off | 28 | 12 | 9 | 9 | 0 |
| duplicate | 44 | 0 | 0 | 0 | 0 |
| flush | 0 | 0 | 0 | 0 | 23 |
| freeze | 34 | 17 | 6 | 10 | 0 |
| kill | 25 | 18 | 6 | 7 | 0 |
| kill-silently | 14 | 10 | 8 | 6 | 0 |
| lose | 37 | 13 | 11 | 15 | 0 |
| reuse-address | 63 | 0 | 0 | 0 | 0 |
| slow | 31 | 18 | 11 | 10 | 0 |

| Victim's last event | worker | coordinator | rendezvous | relay | whole network |
|---|--:|--:|--:|--:|--:|
| (none) | 26 | 0 | 51 | 57 | 51 |
| accepted | 0 | 11 | 0 | 0 | 0 |
| admitted | 0 | 6 | 0 | 0 | 0 |
| began | 51 | 0 | 0 | 0 | 0 |
| committed | 0 | 17 | 0 | 0 | 0 |
| finished | 88 | 0 | 0 | 0 | 0 |
| launched | 0 | 5 | 0 | 0 | 0 |
| left | 1 | 0 | 0 | 0 | 0 |
| opened | 0 | 49 | 0 | 0 | 0 |
| shuffled | 74 | 0 | 0 | 0 | 0 |
| started | 28 | 0 | 0 | 0 | 0 |
| stepped | 8 | 0 | 0 | 0 | 0 |

The tables count victims. The rendezvous and the relays write no events.

Two earlier campaigns were also 100 exact of 100: [at `f03c16f`](../bench/results/faults-campaign-first.json),
with a median of 25.1 s and 75.3 s at worst, and [at `3abbdb5`](../bench/results/faults-campaign-second.json), with 15.6 s and 40.0 s.

## Harsher runs

| Runs | Job | Faults in each | Commit | Exact and unattended |
|--:|---|---|---|--:|
| 120 | 6 workers, 400,000 rows | 25 drawn, of every kind | `252a16b` | 120 |
| 60 | 7 workers of 128 MiB, 2M rows; keys `late`, `both` and `half` | 30 drawn: kills, freezes, duplicates | `eb3cca3` | 60 |
| 30 | 6 workers, 400,000 rows, `--recovery round` | 30 drawn: kills and freezes | `80d1a89` | 30 |
| 3 | 200 workers on the grid, 5M rows | 12 drawn, of every kind | `7feb28c` | 3 |
| 70 | 8 workers, 1M rows | 3 that never heal | `41101d4` | 70 |
| 70 | The same | The same | `de6b7fe` | 70 |
| [40](../bench/results/faults-small-window.json) | 6 workers, 4M rows, `--window 32KiB`, so that senders wait on their backlog | 12 drawn, of every kind | `de6b7fe` | 40 |

The first, for example:

    make campaign FLAGS="--seed 5000 --runs 120 --variants 400000 --random '{\"count\":25,\"rounds\":7}' -- --workers 6 --link-rate 40mbit"

## The long run

10M x 1.5M rows on 8 workers through S3, with a NAT timeout of 300 s, a lifetime of 900 s and links of
2 Mbit/s. At `de6b7fe` it was [exact](../bench/results/faults-long-run.json) after 1,762 s and 22
rounds. Every rank was replaced three times: 24 handovers, no worker killed at its cap, and no other
replacement. [At `80d1a89`](../bench/results/faults-long-run-first.json) it was exact after 1,888 s, with one healthy worker taken for frozen.

A run of twice the size, at `3abbdb5`, [did not finish](../bench/results/faults-long-run-20m.json) within the harness's 60 minutes.
It had read 84% of its rows and saved 36 rounds, with 56 handovers and no promise broken.
With the lookup plan and [the new model of a round's cost](short-lives.md), that run [was exact after 2,814 s](../bench/results/faults-long-run-20m-finished.json),
in 22 rounds, with 24 handovers and no worker killed at the cap.

## Known to be weak

A round is known to be too long only when it has outlasted its workers, which costs one lifetime. A sample that is too long
costs up to two: it is tried once smaller, and then left out. No round is shorter than about four requests to the store in a row,
so workers that do not live that long get nowhere.

A join goes on without up to half of its workers if they are slow. If more are, it goes at their pace unless they are far slower, and [needless leftover rounds](a-slow-half.md) can add half as much again.
Each round also waits for a slow worker's empty result, for up to a few seconds.
Each round also waits for a slow worker to say that it has left its work, which takes seconds at 500 kbit/s. A rank that leaves its rows
loses what it had written of them.

A worker with a hundredth of a core, on a machine that is overloaded, can be taken for frozen. It is replaced either way.
On such a machine a rank that gets no processor for a second [leaves its rows](#rows-that-change-rank), as it is meant to. A fault run that has not slowed that rank then fails:
`workers-killed-at-every-event-in-one-round-by-default` did so at load averages of over 100, [partly from a wrong estimate](bugs/unsent-bytes-make-a-rank-late.md), so the fault runs need the machine to themselves.

A frozen worker keeps its place in the platform's concurrency quota. With none to spare, its replacement
waits until it wakes or its lifetime ends, which can be 15 minutes: Lambda has no call that ends an invocation (`TestGapAFrozenWorkerAtAFullQuotaStallsAJobThatNeedsEveryRank`).
A join goes on without it. A job that needs every rank says what it waits for, and goes on by itself (`a-replacement-is-*-through-the-store`), or fails
at `--round-timeout` and can be resumed. `--workers auto` and spares leave a place for the replacement.
To keep one free always would refuse a program that asks for the whole quota, which runs today. A join through the store with lives of 45 s and one of its four workers frozen was exact after 50 s.

## The long suites on the new engine

An independent review ran them at load averages of 200 to 940 on 32 cores. No output was seen to differ from DuckDB's. Above about 600, dozens of runs reached their limit of three minutes.
Those that we read were still saving rounds, and their workers had had 1% of a core. They were not repeated.

| Found | Done |
|---|---|
| In 3 of 100 drawn joins the checker of coverage blamed a right name. Two of a rank's ranges touched, but were read the other way round, and so made two files | It joins ranges only in the order in which they are read |
| That checker had become looser than for the old join. It passed rows beyond a file's end, two files with the same numbers, a file far past the table, and a step that counted twice | Each is now caught, with a doctored record to show it. The files' lengths come from DuckDB |
| Nor did it compare what was spooled with what was read | No more may be read. Less is right past a limit or beside an empty part, which the log does not show, so only `spilled-*` require that all is read |
| By its code, it would have blamed a step that was rightly given up after it had written files | A step must keep all its files or none |
| On a slow LocalStack, a large `Put` failed with "the object exists already". Its completion was cut off after 10 s, the next try was told that it was done, and the old object was still there. We could repeat that on versitygw | It waits, as it does if there is no old object. If another writer replaces the object at that very moment, its error can now take a minute |
| A slow LocalStack also left an empty object, and stopped returning another. Both came with exceptions of its own, probably from hedges | Left: docs/store.md warns of the first |
