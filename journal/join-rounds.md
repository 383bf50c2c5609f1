# The join's rounds: how long, how compressed, and who reads what

A slow reader no longer gets a smaller share: [others finish its rows](leftover-round.md). Rounds are now sized by [one cost function](planner-and-executor.md).

Unless it says otherwise, a figure here is seconds for 20M x 3M `nightly` rows on 8 workers through S3, with new
data for each run and every answer verified. The machine was shared and busy, so read the ratios.

## Long rounds against short ones

A round costs a barrier, a log entry, a file for each rank, and a pipeline that fills and drains. A death costs
the dead rank's part of the round. `bench/run rounds`, with links of 625 Mbit/s:

| Probe rounds | Clean | One worker killed after 1.5 s of probing | Writes to the store |
|---|---|---|---|
| 1 | 5.0, 6.2, 4.8 | 7.8, 9.4, 9.3 | 186 |
| 4 | 7.0, 6.8, 5.7 | 7.9, 6.5, 6.7 | 256 |
| 16 | 10.3, 9.1, 6.9 | 10.4, 7.4, 8.0 | 556 |

One round is fastest on a clean night and slowest on a bad one. The default is between: 256 MiB of rows for each
rank, which is three probe rounds of a few seconds in the main job. `--rounds` chooses either extreme.

We expected short rounds to win back their cost on one machine by keeping less for replay, since fresh memory is
dear. They did not. On a quiet machine, 200M x 30M rows on 32 workers took 10.4 to 10.8 s of rounds with 3 probe
rounds and 11.8 s with 10, though a worker's memory fell from 940 to 690 MB.

## Rounds and a short lifetime

These rules have since been replaced: see [short-lives.md](short-lives.md).

A round's plan is in the log and is the same for every attempt, so one that is too long for a worker's life is
too long for good. The first version guessed 16 MiB/s until it had timed a round. With lives of 9 s on links of
8 Mbit/s, an independent review saw six or seven generations die at the cap in the build round. The guess is now
1 MiB/s, which with a life of 15 minutes still covers the main job's build in one round.

That fault run then took 95 s in 54 rounds aimed at a sixth of a life, and 55 s in 24 rounds aimed at a quarter,
with no death at the cap in either (one run each). We took the quarter and thought that was the end of it.

It was not. With the whole suite on four cores that other work also used, the run twice passed its limit of 180 s.
A new worker spent 2.5 s of a 3.1 s round loading its partition, one build round's piece after another. That made
the round look slow and the next one smaller, which did not shorten it, until rounds held almost nothing. Now the
pieces load together, ranks report the time that took, and the rate leaves it out. Letting the rate double after
such a round overshot and lost eight workers at the cap, so it may rise by a quarter. On the same four cores the
run then passed in 153 s, with 16 workers lost among 271 replacements. That is a thin margin, on a starved machine.

## Compressing the shuffle

`bench/run compress`. The frames' own codec is in [row-frames.md](row-frames.md).

| Link, Mbit/s | Compressed | Not |
|---|---|---|
| 200 | 13.3, 13.4, 13.4 | 16.7, 16.8, 16.4 |
| 625 | 4.8, 4.8, 5.0 | 5.6, 5.6, 5.8 |
| 1,500 | 2.8, 2.7, 3.1 | 3.1, 2.9, 4.9 |
| 5,000 | 2.7, 2.6, 3.5 | 2.5, 2.2, 3.6 |

`--compress auto` compresses below 1,600 Mbit/s. These workers had cores to spare; with fewer the crossing is
lower. The frames that a rank receives are its checkpoint as they are, so that shrinks too.

## A slow worker

How long a round took a rank says nothing, because every rank waits for the last sender. So a rank reports how
long it *read* for, and one at under half the median rate, and at least a second late, gets a share in proportion.
`bench/run slow` gives one worker a fifth of the others' link: 16.2 and 18.7 s, against 25.1 and 24.5 s with the
rule taken out. The slow rank still receives and writes its partition's rows. Moving those would mean moving
build rows between checkpoints, and we have not built it.
