# The main job at full size, before the lookup plan

This is the first version's record. [full-size.md](past-full-size.md) has the present one's.

6,000,000,000 x 900,000,000 rows on 1,000 workers behind NAT, on 64 test machines of 8 cores: 316 GB in, 5.4 billion
rows and 316 GB out, **committed in 112 to 124 seconds** and verified. That is under the five minutes allowed and
**misses the link budget**. The reports are in [full-size.json](../bench/results/full-size.json), the commands in
[machines.md](../docs/machines.md), and the way here in [the journal](full-size.md). None of this ran on AWS.

## The runs

All at commit `a0b6b29`, with `--memory 3GiB --link-rate 200mbit --window 3MiB`; the rate describes the links and caps
nothing. Later commits, which changed how sends are paced, have not run at this size. Each clean run had a new seed,
and the last two rows reuse the third's data.

| Run | Seconds | Link budget, by the slowest machine | By the median machine | Replaced | Verified |
|---|---|---|---|---|---|
| Clean | 123.6 | 109 | 79 | 0 | yes |
| Clean | 113.7 | 91 | 66 | 0 | yes |
| Clean | 112.1 | 112 | 65 | 0 | yes, and a slice by DuckDB |
| Ten workers killed silently in mid-shuffle | 106.1 | 97 | 64 | 11 | yes |
| `--exchange store` | 125.6 | 92 | 61 | 0 | yes |

- The budget is `1.5 x (2I + O) / (machines x rate) + 5 s`, where the rate is what `bench/tcpprobe` moved all-to-all by paced
  plain TCP just before each run: 208 to 258 MB/s on the slowest machine, 302 to 396 on the median one. The clean runs took
  1.0 to 1.25 times the budget by the slowest.
- The deaths cost less than the machines vary from run to run. The eleventh worker was replaced for having gone quiet, though
  we had not harmed it.
- All 499,500 links were punched, over 99.9% of the 211 GB exchanged went direct, and none was relayed. The rendezvous handled 47 to 66
  messages a worker, where the aim is 50.
- `verify` read every row back on the swarm, in 72 to 84 s. For one key in 1,000 (3,967,707 rows) DuckDB gave the same rows.
- The grid, in one run of an earlier commit on a slower network, took 131.7 s.

**How this differs from production.** Workers were allowed 3 GiB, not 8 (the largest used 1.2 GB), and had about half a core, not 4.6.
The store, SeaweedFS, kept one unsynced copy and ran on the same cores and links. One machine had its metadata and the coordinator,
and no workers. The machines are virtual, some are much slower than others from minute to minute, and their traffic passes through a
tunnel that uses their own cores.

## Where the time went

| Seconds | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Launch, mesh and sampling | 15.5 | 11.7 | 9.4 |
| Build | 18.9 | 12.5 | 14.6 |
| Three probe rounds | 82.8 | 83.5 | 82.1 |
| of which, waiting for the last tenth of the ranks | 7.8 | 11.9 | 15.1 |
| Publishing 3,000 files | 4.5 | 4.2 | 4.3 |

**The bottleneck is the slowest machines' cost per packet, not bytes and not the join.** Each machine sent 15 GB and was busy
for about 380 CPU-s, two fifths of what it had; 160 of those were the workers'. A round runs near the plain TCP rate while the input is
being read, slows when the shuffle's small frames take over, and ends with most machines idle behind a few.

## Through the store

Exchange through the store was only 1.1 times slower, where the aim was twice. It moved twice the bytes between machines, and made
501,000 requests against 144,000. But it moves them in large pieces, which this network likes, and it needs no full mesh. This store answers
in milliseconds and never throttles; S3 itself was not measured. The rival has since been
[made fairer](exchange-through-the-store.md), so even this ratio flatters the direct exchange.

## The same share on fewer machines

One run each, at the same time on separate machines with separate stores, all verified.

| Workers | Machines, with the one for control | Seconds | Against 125 | Link budget, slowest / median |
|---|---|---|---|---|
| 125 | 9 | 48.4 | 1 | 98 / 81 |
| 250 | 17 | 65.6 | 1.4 | 87 / 74 |
| 500 | 33 | 74.4 | 1.5 | 95 / 67 |
| 1,000 | 64 | 113.7 (median) | 2.3 | see above |

The aim was 1.3, and is missed. Frames get smaller as ranks are added, the slowest of 64 machines is slower than the slowest of 9, and the
mesh and the publishing grow from 1 s to 12. The small runs also keep a little more of their bytes on one machine.

## Faults of whole machines

At commit `38c444e`, one run each. Each row had five 4-core machines of its own at an MTU of 1,500, and a store with two synced copies
and its metadata in etcd. 16 workers joined 20M x 3M rows in 22 rounds, on links capped at 24 Mbit/s so that the faults landed
in mid-job. The promise checker judged each from all machines' events and the output; the store's requests were not recorded.

| Fault | Seconds | Replaced | Violations | Verified |
|---|---|---|---|---|
| One machine's clock an hour ahead | 98 | 0 | 0 | yes |
| A partition for 15 s, then a one-way partition of another machine for 15 s | 146 | 9 | 0 | yes |
| A machine paused for 15 s | 114 | 4 | 0 | yes |
| A machine destroyed, its events with it | 166 | 4 | 0 | yes |
| Power loss on the machine with the store's filer | 108 | 4 | 0 | yes |
| Power loss on the coordinator's machine within half a second of a save; the same command run again | 96 | 0 | 0 | yes |
| 20 ms of delay and 1% loss on all that each machine sends | **over 240** | 0 | 0 | yes, after resuming |

- The last job had saved every round and was publishing when the 240 s that we allowed each run ended. The same command, on the same
  bad network, committed it in 17 s. Reading it all back from one machine did not finish in 200 s there, so we verified it after lifting the loss.
- The destroyed machine's empty replacement came up only after its job had ended. A second job then used it, and passed both checks.
