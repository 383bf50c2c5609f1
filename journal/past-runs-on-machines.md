# Past runs on 17 and 64 machines

This is how things stood at 835bd5d0, in more detail than the manual keeps. [machines.md](../docs/machines.md) says what is true now.

## The scale model

[The model in dilated time](the-model.md) has replaced it. bench/machines has these steps at 46f0165c.

At full size the machines are the limit. The scale model shows what grows with the number of workers instead: the start, the all-to-alls,
the last worker and the commit. It has 16 workers to a machine, under `--cloud aws` and with a whole prefix's requests. Each has a sixteenth
of the main job's rows, link and burst, so its share needs the same seconds of its link. It has as many files and row groups as
in the main job: 1,000 workers have 4,096 and 900 files.

    bench/machines --self $SELF --machines $(echo 10.0.0.{1..64} | tr ' ' ,) --seed $SEED --repeats 3 \
        --current COMMIT=bin/lockstep --previous COMMIT=bin/lockstep-old scale-1000 scale-1000-faults scale-250-burst

| In a step's name | Means |
|---|---|
| `scale-N` | N workers on flat links of 39 Mbit/s. It needs a machine for every 16, and one more |
| `-burst` | Each link has a burst of 18.75 MiB |
| `-faults` | One link is at a tenth from the start, and one worker in a hundred dies silently, late |

With `--previous`, each step runs that version and then the current one. The deaths come at 0.7 (`--late`) of the time from the first
started workers to the last saved round, in the same version's last clean run, which must therefore come first. A run's record lists the faults that hit.

Every join gets `--recheck never` if its version has that flag, since the runs stand for Amazon's S3. An older version needs
[today's model](past-benchmarks.md#the-slice-and-what-one-fault-costs), as its lab hosts bring their own.

The model overstates handshakes, frames' headers and S3's least part of 5 MiB. It understates stalls, most of which come with
the bytes, and the limit on one connection, which is not scaled.

### What it showed

1,000 workers on flat links at b1445565, in turns with b816a44. Every answer was verified, and no clean run replaced a worker.
[scale-model-steps.json](../bench/results/scale-model-steps.json) has each run.

| | Seconds | The rounds, s | Workers' CPU, s | Requests a worker |
|---|---|---|--:|--:|
| b816a44 | 21.2, 20.9, 20.6 | 15.6, 16.0, 14.9 | 1,440 | 24 |
| b1445565 | 24.1, 24.6, 27.0 | 15.8, 17.5, 18.3 | 2,280 | 29 |
| The same, with ten late deaths and a slow link | 29.7, 27.1 | 21.1, 19.5 | 2,390 | 38 |

**The aim of 0.7 of the old time is missed.** The uplink needs about 9 s, since the grid sends the exchange twice. In two of the clean runs a late rank added a leftover round of 1.7 s.
Planning took about 2.5 s longer than b816a44's. A slow listing was found and changed, and the model has not run since.

**The faults add about 3.8 s,** where the aim is 3. [The journal](merged-requests.md#on-1000-workers) has more.

## What 17 machines did

384M x 58M rows, which is the main job's share for 64 workers, four to each of 16 machines of 8 cores. All ran in turn on the same machines, store and
files, at cbae6e7, and every answer was verified ([the runs](../bench/results/machines.json)). The machines are virtual, and their speed varies by the minute.

| Links uncapped | Seconds | Lockstep's median over it | Aim |
|---|---|--:|---|
| Lockstep | 12.9, 11.6, 12.6 | | |
| Spark 4.3 | 31.2, 31.1, 31.8 | 0.40 | A third: **missed** |
| Daft 0.7 on Ray | 26.9, 32.9, 27.9 | 0.45 | Under 1: met |

| Workers held to 8 GiB and 625 Mbit/s | Seconds | | |
|---|---|--:|---|
| Lockstep | 13.9, 13.1, 13.1 | | |
| The previous version, 4fce672 | 19.9, 18.1, 17.1 | 0.73 | 0.7: **missed**. [An earlier commit](../bench/results/seventeen-machines.json) had 0.70, on other machines |

Lockstep is timed from before its first worker starts, and the rivals on a started cluster after a warm-up. Each rival had [its settings chosen](distributed-rivals.md) by
reading and by two runs at this size: Zstandard for the shuffle helped Daft (34.8 s against 39.4) and not Spark (43.2 against 40.5). Daft does not split a heavy key.

Our limit is the machines' network, which also carries the store's side of every byte. The job moves 50 GB, which is 10 s at the 300 MB/s that plain TCP gets from each.
