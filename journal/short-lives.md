# Rounds for workers that do not live much longer than a round

The model with three terms has since been replaced by [one cost function](planner-and-executor.md) and one factor that corrects it, with [loading](loading.md) counted apart.

The job here is an independent review's: 20M rows of three integers against 3M rows with 384 bytes of text, written by
DuckDB, through S3 on 32 workers. Each figure is one run, and each finished output had the same digest as a clean run's.
The machine's load average was 100 to 600 on 32 cores throughout, so the times are noisy, and most so at 32 Mbit/s.

## The problem

| Links | Clean | Lifetime | Before |
|---|---|---|---|
| 32 Mbit/s | 15.8, 18.1 s | 15 s | Stopped after 120 s and 320 handovers, still in its first probe round, showing "18s left" |
| 8 Mbit/s | 63.2 s | 60 s | Stopped after 300 s and 288 handovers |

Two sets of rules fed each other. The coordinator retired a quarter of the workers at a time, so nearly every round
waited for someone to load a partition. The planner aimed at a quarter of a life and took that wait, and every other
fixed cost, for a low rate. It answered with smaller rounds, which took just as long.

## What replaced them

- **A model with three terms**: a fixed time, the time to load the partition, and a time for each byte of work. Rounds
  are sized to take new workers three quarters of a life. They never shrink below a tenth of a life of work.
- **The plan says how long it should take**, and the coordinator retires those who might not last that long. If any go,
  all go who are past the middle of their life, since a round waits as long for one as for all.
- **A round that outlasts new workers is planned again**, at a quarter of the size, by a redo in the log that carries the new
  plan. That is what makes it safe to aim so high, and to guess a fast rate for the first round.
- **A job that gets nowhere fails**, and names a lifetime that would do.

| Step | 32 Mbit/s, 15 s | 8 Mbit/s, 60 s |
|---|---|---|
| The model, aiming at two thirds of a life | 79 s | Stopped at 300 s |
| Three quarters; build rows counted for each time that they cross the link; loading timed at the fastest rank | Stopped at 100 s | Stopped at 300 s, after the machine stalled |
| Checkpoints read as one range, whose hedge asks only for what is missing | 77 s | 247 s |
| Checkpoints read in 16 ranges, two at a time | 50, 88, 41, 62, 50, 57, 55 s | 163, 164 s |
| The survey's time taken as a first fixed cost | 71, 60, 93, 63, 63, 45 s | 189 s |

The goal was four times the clean time, or 63 and 253 s. At 8 Mbit/s the last three runs met it. At 32 Mbit/s the last
thirteen had a median of 60 s: eight met it, two took 63.3 s while a clean run beside them took 23.2, and three missed it. The last row may be worse because of its change or because of the load; the runs do not tell.
That change is there so that a slow first round still makes old workers hand over.

## The rest was the link

In a build round on new workers, the shuffle often took 5 to 6 s after the partitions were loaded, almost whatever its size.
That went, with no change to the model or to `retire`, once a worker kept to [few downloads at once](slow-links.md). At a load of about 100:

| Links | Lifetime | Clean | Just before | After |
|---|---|---|---|---|
| 32 Mbit/s | 15 s | 16.1, 16.1, 17.3 s | 51.0 s | 38.0, 26.9, 26.1, 26.6, 27.5 s |
| 8 Mbit/s | 60 s | 63.4 s | not run | 145.8 s |

The slowest of the five had two probe rounds, and the others one. These runs were without the model of AWS, so they do not show what a cold
start in round 1 does to `retire`.

## Wrong guesses

I expected the model to be enough. But most of the "fixed cost" was a tail: a partition that the median rank loaded in 3.7 s
took the slowest 6 to 11 s, on a connection that had lost its share of the link and did not get it back. No round size helps with
that. In ranges, the slowest took 3.7 s and the median 3.4.

The first rule for giving up counted only rounds that the model knew to be all fixed cost. With lives of 6 s, rounds overran
instead, and the job took 164 s to fail. Overruns now count too, and it fails in 35 s.

## The time left

It was the rows left over the mean rate so far. But a probe row of this job costs five times a build row, and a mean hides a
standstill. It now comes from the model, once a probe round has been timed, and is withdrawn when a round is overdue. A job of one
round shows none.

## What is still weak

- One round cannot tell fixed from variable cost, so a phase's first round counts all as variable. If that round was slow, the
  rest is split more finely than it need be.
- A slice of a DuckDB row group costs as much to read as the whole group, and the planner learns that only as fixed cost.

## A sample that is too long

An independent review saw three scenarios with 9 s lives fail on an overloaded machine. The sampling round had one size, so it was
tried four times unchanged. Five scenarios pinned to one core, 40 workers in all, failed in the same way.

Now the second try reads one window of 16,384 keys from each rank's part. If that is too long as well, there is no sample. That costs
only balance: a heavy key is hashed like any other, and a partition that overflows is built again. The round that takes the sample's place has
two tries left, so it starts at a quarter of the rows that could not be sampled. I did not build an empty sampling round, which would
have reset the count of tries, because its findings would have told the planner that the join has no output.

Each cell is one run of 8 workers with 9 s lives, at a load average of 50 to 90.

| Condition | Before | After |
|---|---|---|
| No read is answered while the job samples (`the-sample-outlasts-its-workers`) | Fails after 41 s | Exact in 27 s |
| Every read of an input takes 1 s | Exact in 47 s | Exact in 57 s. Nothing was planned again in either |
| Every read takes 2 s, or 3 s | Fails in round 1 | The same |
| Each of the three scenarios on a core of its own | All pass | All pass |
| Five scenarios on one core | All three fail while sampling | All get past sampling, and two jobs are exact. The third fails in round 3, and asks for lives of 27 s |

I expected this to cure a slow store, and it does not. A build needs about four requests one after another, however few rows it
reads, and that is more than a sample needs. The change helps where the sample is slow for its size, or where the slowness passes.
The review's reads of 6 s would still fail a job with 9 s lives.

## On the engine, with little CPU

An independent review ran a lookup of 30 partners a row with `--cores 0.1 --lifetime 12s --cold-start 1s`. Before the engine (af20621a) it took 87 to 115 s. On the engine it was about 95% done at 170 s,
with 681 to 1,248 second requests. Its tables were gone, so I made others with those flags and that fan-out, and ran af20621a and b50a9bd6 side by side. Each pair ran once, on a busy machine.

| Rows, left and right | Workers | Before | Engine | Planned again, before and now | Second requests |
|---|---|---|---|---|---|
| 4 million, 60,000 | 4 | 36 s | 38 s | | 0 |
| 6 million, 600,000 | 8 | 43 s | 45 s | 0, 0 | 3 |
| The same | 4 | 75 s | 87 s | 0, 0 | 5 |
| 4 million, 3 million | 16 | 35 s | 40 s | 1, 1 | 2 |
| The same | 8 | 70 s | 88 s | 1, 2 | 0 |
| The same | 4 | 66% at 100 s | 80% at 100 s | 4, 2 | 1 |
| 2 million, 900,000, with text | 8 | 97 s | 79% at 100 s | 1, 2 | 0 |
| 6 million, 900,000 with text; load over 150 on 32 cores | 24 | 48% at 100 s | 32% at 100 s | | 4,121 |

Four more pairs ran under that load for 100 s, with less memory, a full join or all partners at the table's end. The engine was behind in three.
At 147454b0, 4 and 3 million rows on 24 workers of 512 MiB took 22 s, against 36 s for af20621a, which planned a round again.
**No run that finished took twice as long**, so the review's cause is not proved. Three things showed:

- **A lookup takes 1 to 8% more CPU**, in three profiles without short lives. These workers use over 90% of their quota, so all of it is time.
- **One more round that outlasts its workers costs a life**, and the rounds after it are too small. The two pairs with one more lost a quarter or so, with no second request at all. It went the other way twice.
- **A slow handover looks like a fault.** In the table's last pair a round was planned again, and all 24 workers were dismissed in the middle of their work. Twelve had gone after 0.5 s, and the others after 2.2 to 3.3 s. A successor starts only then.
  The first twelve successors were told that those ranks were missing, presumably since a worker that is leaving falls silent. That made 3,970 of the 4,121 second requests. Ten of the twelve later ranks then left their shares,
  317,354 rows, as new or late. The round took 11 s, against 10 s before the engine. This is the only run with as many second requests as the review's, so it is the likeliest cause.

I had also suspected that leftover rounds mislead the pace, and saw no sign of it in the runs that finished. Handovers between rounds made hardly any second requests.

Nothing was changed, and neither remedy has been tried. A rank could count as present while its dismissed worker leaves, but a frozen one would then hold the round up until it is evicted, so that needs the fault tests.

`test/known/testdata/slow/lookup-with-little-cpu-and-short-lives-is-slow.py` compares lives of 5 s with long ones, on one build: 33 and 36 s against 12. It shows the symptom, and not that the cause is the review's.
And `leavingLimits` prices a leftover round by the model alone, which may say half a second, though here it costs a cold start and a load at a tenth of a core. It could take the pace's `Slowdown` and `Loading`.

## Slower links do not make a lookup endless

A lookup of wide rows whose rounds shrank and did not grow again had raised that doubt. We joined 200,000 rows with 20,000 nested ones on four workers that live for 15 s, once at each rate.
At 2, 0.8 and 0.4 Mbit/s that took 32, 82 and 276 s, in 6, 11 and 26 rounds, and each was exact. If rounds keep shrinking and over 20 would follow, `pace.isHopeless` fails the job. The job of 32 workers that raised the doubt was not run again.
