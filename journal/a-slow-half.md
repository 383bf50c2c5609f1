# A slow half

**The problem.** Nothing was late until two thirds had answered or finished. So two slow links of four set a join's pace, where [the old rule](one-rule-for-slow-workers.md) had replaced both.

All figures are seconds for the whole job, on one machine of 32 cores at a load of 30 to 250. The tables have 1M and 150,000 rows, and healthy links carry 80 Mbit/s.

| Job | af20621a | Two thirds | Now |
|---|---|---|---|
| Shuffle, 2 of 4 at 1 Mbit/s | 18, 29, 30 | 45, 52, 52 | 9, 11, 15 |
| 4 of 8 | 40 | 32 | 13 |
| Lookup on S3 in five rounds, 4 of 8 at 2 Mbit/s | 41 | 77 | 45, 45, 48 |
| Shuffle, 1 of 2 | 61 | 65 | 65\* |
| **3 of 4** | 54, 55 | 73, 80 | **74, 84, 89**\* |
| All 4 | 67 | 64, 68, 85 | 63, 67, 78\* |

\* Before the last steps below. af20621a replaced nobody with 1 of 2 or 3 of 4 either.

## The rule

Fewer witnesses need more evidence. Moving both thresholds to a half would have been simpler, but those that are quick may only have less to do.

- A request is late once any other rank has answered a sibling, if it has waited four times the usual limit and the round's planned time, up to 12 s of that. Its own rank's answer proves nothing, since its own link may be the slow one.
- A rank is late once half have finished, if it will be behind them by four times what leaving costs. They count as having taken at least the planned time, since a filter may have left them no rows.

| Step | Gain by itself |
|---|---|
| Both rules, with ranks measured against the last that had finished | 2 of 4: 45 to 26. The healthy two were done after 2 s. But the first slow rank's leaving made the second look normal |
| Measure against the moment when half had finished | 26 to 10, 13, 13 |
| Add the planned time for requests | Without it, four of four clean shuffles at 8 Mbit/s asked twice, against one of four. More runs showed that much of that was chance |
| Four times only for a request's first server | None for the lookup: 67 to 64, 67 |
| Remember a rank as late at once, if many are | The lookup: 65 to 45. A slow owner's second servers are slow too, and each was being found out anew |

24 clean joins with four skews, on 2, 4 and 8 workers, had no second copy and no leftover round, before or after. They take under 3 s, so that shows little.
Clean shuffles of four workers at 8 Mbit/s show more: 4 of 16 had a leftover round before, and 3 of 12 have one now. Over half ask twice, in both. So that flaw is older, and costs them 3 to 5 s.

## What is left

**More than half.** The loss is in the leftover rounds: the last slow rank leaves its work to others that are slow too. We multiplied that round's cost by how far the others were behind the plan.
3 of 4 then took 57, 75 and 81, and all 4 took 57, 81 and 91, so we took it out. Our guess is that rows come in bursts on such links, and that a second without any looks like a stall.

**A slow rank without work** still holds each round up, by 1.3 to 2.6 s at 500 kbit/s. Its step takes a millisecond, but the round's start takes 1.2 s to reach it and its result up to 1.5 s to return, probably behind the data of earlier rounds.
The cure is to save a round without a living worker. Today only a rank whose holders are barred is closed, and the log's judge and the simulator rest on that. It was not built.

## More than half, again

These have a quarter of the rows, and the same links and load. A timeline showed that our guess above was not the first trouble: with 3 of 4 or 1 of 2, the healthy rank never doubted anybody.

| Job | Before | Now |
|---|---|---|
| Shuffle, 3 of 4 | 146, 163 | 47, 53 |
| 1 of 2 | 160, 168 | 41, 42 |
| 2 of 4 | 38, 40 | 37, 38 |
| All 4 | 114, 117 | 121, 123 |
| Lookup in five rounds, 4 of 8 | 51, 53 | 34, 36, 49 |

The shuffles needed three changes, which we did not time apart:

- **A rank's own morsel is a witness,** since it was read over that rank's link. Its own answer to a lookup still is none.
- **A rank may leave once an eighth have finished.** It must be behind by four times what those would need for all that is left. Most of their time went on waiting for it, so each further share counts as the planned time.
- **Most ranks may be away,** if they were late and the rest can hold the set.

With only those, the lookup took 39, 69, 71, 77 and 77. A slow rank that had once finished set the planner's pace, so a round of 0.7 s was planned to take 12, and nobody was far beyond that.
Lateness now goes by at most three times the cost function, as in a first round.

About 9 s of each shuffle are the sampling round, which nobody may leave. Up to 30 more pass while the slow ranks wait three times as long as the healthy one took.

**A lone busy rank** is still never late. Its only measure would be the cost function, and on a loaded machine every small job is far behind that.

## Ranks that come late

With 7 splits and 13 ranks, six had no rows for the whole job, since splits were cut anew only for twice the ranks. Now a third more ranks halve every split, and take a half each.
The other halves get two ranks or more each in a leftover round. On paper that takes at most three quarters of the time; it was not timed. With fewer new ranks, halving gains nothing.

## An independent review

A drawn fault slowed two links of four from 6 Mbit/s to 0.5 for good, in a full join by lookup that takes 11 s. Nobody left, and the job failed at its `--round-timeout` of 90 s. The same command then finished it, exactly.
The round was planned at 38 s, three times the cost function. A rank must be behind by four times that, so the two margins multiply to twelve.

Counting only half of the planned time would let those ranks leave. But then a healthy rank also leaves at four times the plan if the others had nothing to do, which a test forbids. So the rule is unchanged.
The cure is to tell a rank how much work the finished ranks did, so that the plan need not stand in for that.

## What the others did

That cure is now built. With the number of unfinished ranks, the coordinator sends the most rows that a finished rank has read, and has written. Heartbeats had both already.
A rank divides each by its own share's, and scales the others' time by the smaller part. The result is at most the planned time, as before, and at least a third of it, which in a first round is the cost function.
So where the work is even, only the margin of four is left.

| | Before | Now |
|---|---|---|
| The review's job | Timed out at 90 s, both times | Exact in 3 runs of 3, of 45 to 50 s with their checks |
| 18 clean joins at 8 Mbit/s, in turns: even, with a hot key, and with a filter that empties half the table | No leftover round | None |
| 62 drawn clean joins, on 1 to 17 workers | | None |

Those clean jobs take 2 to 17 s, at a load of about 200. In a trace of the slow job, the healthy two finished at 14.3 s with 1.1 times a slow rank's rows, and the slow two left at 29 s.

We weighed taking the others' time itself as a sign of their work, which needs no message. But the quicker they were, the longer a slow rank would then have stayed.
The mean of their rows would fall when a slow rank leaves, and so hold the next one back. That is why it is the most.

**Still open.** With three of four slow, the healthy one would need three times its own time, and four times that is twelve again.
And a rank that has not finished one row assumes that each will give one. If the others wrote far fewer, or wrote to a later step and to no file, the plan stands in as before.
