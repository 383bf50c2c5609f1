# One rule for slow workers

**The problem.** [The rule for stragglers](who-is-waited-for.md) had 353 lines and 18 constants. It compared every worker's rate with the median and with the fastest quarter, and had been patched for
nine bugs. It still replaced healthy workers: three tests and one seed of the simulator were expected to fail. Once the join had second copies, only programs that set `Plan.ReplaceSlow` needed it.

All figures are seconds for the whole command, three runs each, on one machine of 32 cores at a load of 100 to 450. So small differences mean nothing.

## The join needs no verdict

A shuffle of 1M by 150,000 rows on links of 80 Mbit/s takes 2 to 3 s clean on four workers. Each fault began when round 1 was saved. Old and new ran side by side.

| Fault | With the old rule, at af20621a | With second copies |
|---|---|---|
| One of 4 at 1 Mbit/s | 18, 18, 19; it is replaced | 6, 8, 8 |
| One of 4 loses half of its packets | 17, 17, 18; it is replaced | 4, 6, 7 |
| Seven of 36 do, on the grid | Not done after 150 | 5, 5, 9 |
| All 4 lose a fifth for 40 s | 42, 44, 44; two healthy workers were replaced once | 42, 44, 44 |
| **Two of 4 at 1 Mbit/s** | 30, 31, 57; both are replaced | **46, 52, 76** |

Nobody was replaced in the last column. The last row is a loss: a rank leaves its work only once two thirds have finished.
And a round still waits for a slow worker's empty result. At 500 kbit/s that came 2.6 to 5.3 s after the median rank's in three rounds of four. Our guess is that it queues behind the requests that the worker goes on serving.

## What serves `ReplaceSlow`

1. **Delete the field.** Programs would stop compiling, and lose the gains below.
2. **Keep the old rule for them.** It would be the coordinator's most intricate code, with no user in this repository.
3. **Turn a simple rule on for all.** Nothing tells a slow worker from a rank that has more to compute, so no.
4. **A simple rule for those that ask.** This was built: `internal/coordinator/machine/slow.go`, with two constants.

It knows no rates. A worker's lag grows while it works and half of the ranks wait, and falls otherwise. At 12 s it is replaced. The lag may be negative within an attempt, which does the work of several old rules.
A long round gets a long patience, since a successor would need as long again. And a successor begins with the attempt's age to its credit, so it has time to catch up.
A heartbeat has one flag in place of a count of bytes, a sampled flag and a list of up to a third of the ranks. A worker's heartbeat timer fires a quarter as often.

Eight workers sent 8 MB each in each of eight rounds, which took 14, 20 and 20 s clean, with the program's build. From round 2 on, one had:

| Fault | Without `ReplaceSlow` | With it |
|---|---|---|
| 2 Mbit/s of 80 | 258, 269, 282 | 34, 34, 37 |
| A hundredth of a core | 58\*, 69, 70 | 17\*, 39, 43 |
| A fifth of its packets lost | 74, 80, 86 | 49, 61, 64 |

\* It was taken for frozen. No other worker was replaced in any run.

The lossy worker is found late, in round 7 or 8. It probably waits much of the time itself, and while all wait, nothing shows for whom.

**Wrong guess.** We thought that a worker which does not wait is at work. In the simulator's first 300 seeds, healthy workers were replaced whose sends were stuck behind a peer that was cut off.
In 10,000 more, one that was frozen counted as slow. So time counts only while every worker is heard and has its routes.
Seed 4000 was the simulator's own: some of its steps stay corked while they wait, which it used to excuse with a made-up transfer, and now reports as waiting.

## Starvation and probes stay

We hoped to delete these 330 lines too, and built the command without them. Python programs on links of 20 Mbit/s, whose bad workers lose half of their packets:

| Job | As it is | Without probes | Without either |
|---|---|---|---|
| All-to-all, one of 4 bad | 25, 35, 50 | 33, 33, 43 | Not done after 150 |
| Broadcast, one of 4 | 26, 27, 32 | 23, 25, 27 | Not done after 150 |
| Broadcast, one of 2 | 27, 29, 31 | 55, 59, 90; the healthy one went first each time | 30, 62, not done |
| Broadcast, three of 4 | 34, 41, 57 | 48, 52, 61; the healthy one went in two runs | Not done after 150 |
| Broadcast, all lose a quarter | Not done after 150; nobody replaced | 83, 96, not done; two workers went in two runs | Not done after 150 |

Starvation is what rids a program of such a worker by default, and the probes are what spares the healthy one. The last row gains from replacements only because the lab's new workers have no loss.
A join needs the rule too when over a third of its workers are lossy: with two and three of four it ended after 33 and 48 s, in one run each, and only lossy workers were replaced.

## The known issues

| Issue | What we saw | So |
|---|---|---|
| [A crawling download](bugs/crawling-download-costs-a-healthy-worker.md), and [all slow or lossy alike](bugs/healthy_workers_replaced.md) | Joins with all links at 2 Mbit/s, or losing a fifth, replaced nobody. The short queue was not tried again | Gone with the rule that caused them |
| [Most are lossy, with no relay](bugs/most-workers-lossy-are-kept.md) | With three of four, a program took 66, 98 and 115 s and a join 39, 58 and 146. The healthy worker went in three of the six | Stays: every link has a lossy end |
| [Trickles add up](bugs/trickles-add-up-in-a-large-job.md) | Seven of 36 cost a join a few seconds, and a program over two minutes | Stays for programs |
| [Links of 200 kbit/s](bugs/queued-data-starves-the-control-connection.md) | Workers were replaced in a join and in a program, with one such link and with four | Stays: seconds of silence look like a death |
| [The other end of a bad link](bugs/lossy-broadcast-replaces-healthy-workers.md) | Only as in the second row | Stays: both ends look the same |

**A try that failed.** Against the trickles, we divided the worth of the job's bytes by the number of stuck links that have no end in common, since each would need a full link of its own if congestion were the cause.
That closed the gap in the detector's test, and four congested jobs of 36 and 150 workers replaced nobody in 170 s. But the real program took 134, 135 and 137 s, against 130, 134 and 135 without it.
The load may have hidden a gain, since it stretches the patience of four leases towards 120 s. It is worth trying on a quiet machine. We did not keep a change that we could not show to help.

## It shows

The summary and the page now put the note `second_copies` into words. On real runs, a worker that had died silently was at first called slow, because those who ask give up on it
before the coordinator does. So a death of that rank in that round takes the place of their reason.

## An independent review

`--exchange store` has no second copies, and at first had no rule either. A shuffle of 400,000 by 60,000 rows, on four workers at 80 Mbit/s, of which one had:

| | 1 Mbit/s | 40% loss |
|---|---|---|
| 767092a9 | 16 | 16 |
| No rule | 51 | 79 |
| The join sets `ReplaceSlow` | 19, 55, 56 | 19, 19, 21 |
| And only over twice the others' rows spare a worker | 16, 16, 16, 17 | Not run |

Any row beyond the average had spared it, and half of all workers have one. Its lag then fell for 12 s, so the verdict took 36 s. Up to twice the rows need no exception, since the rule allows twice the time.
Our first guess was that the slow worker looked as if it waited. A trace of the coordinator showed that it did not.

**An outage did cost a worker.** If the store went out when half of the ranks had finished, another was replaced as slow, both with 503s and with silence. The rule asked whether a request of the coordinator's had been failing for 2 s,
but its only request then is a poll that ends after one. It now goes by the poll, and by the workers' refusals. The same two runs replace nobody.

**Why the worker with a hundredth of a core was taken for frozen.** The test's program drew its 8 MB in one call, during which the process sent nothing for over 3 s. Probably the collector waits for that call with all else stopped.
That happened in 7 of 10 runs, and in none of 20 that drew the same bytes 4 KiB at a time. The verdict was right, so the program was changed.

**Its silences did not count against it.** While any worker was late with a heartbeat, the rule judged nobody, since that one may hold up any other. But a worker that is short of CPU is late most of the time,
so it gathered about 2 s of lag in a round of 6.5. The test of long calls, which wants it gone by round 8, failed in CI, and then in four of eight runs on a busy machine: it went in rounds 7 to 10, or once as frozen.
Now a worker that alone is silent is still judged, and only the others are not. In eight runs it went in round 5 or 6, or twice as frozen in round 3. The test is unchanged.

## A last resort that was not built

For a slow majority, and for lossy workers that nothing singles out, we weighed replacing every unfinished worker once, at half of the round's timeout.
A healthy round of 11 minutes would then be begun again after 10, and fail at 20. Nothing tells it from those jobs, which is their very trouble.
And by default it would gain little: a life is shorter than the timeout, so all workers are replaced and the round is made smaller before the job can fail.
A lookup with three of four links slowed from 6 Mbit/s to 0.5 was exact after 147 s, in one run with the default timeout.
