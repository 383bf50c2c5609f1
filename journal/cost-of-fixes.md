# What the fixes of 0.3.0 cost

## The slice and the model

The fixes add a receipt for each seal, a new number for each request that is sent again, keep-alives while a worker waits for its welcome, and other ways to fetch a row group. Do they slow the main job?

These are three turns of `bench/run --repeats 1 slice:flat model:flat,faults`, of 493d090c and 4059b264, on a quiet machine of 32 cores. Each run has its own seed, and was verified.

| Seconds | 493d090c | 4059b264 | Ratio of the medians |
|---|---|---|--:|
| The slice | 11.08, 10.25, 9.94 | 10.63, 10.49, 10.06 | 1.02 |
| The model | 12.58, 13.14, 12.60 | 13.18, 12.54, 13.00 | 1.03 |
| The model with a death and a slow link | 13.64, 13.63, 14.42 | 13.71, 14.83, 13.96 | 1.02 |

All ranges overlap, so three runs cannot tell 2 or 3% from none. The workers' CPU was the same: 93 s for 97 on the slice, and 87 for 87 in the model. So were their reads and writes.

## The main job

**The question, written before the machines were borrowed.** The fixes change how 1,000 workers find their coordinator, how their seals are confirmed, how calls are sent again and how uploads are completed. Does the job at full size still end, and is it exact?
One machine cannot tell: the waits that grow with the ranks, and a full network, show only in real time. It is one run, so its time is no comparison.

**The answer.** It ends, and is exact. 1f70033f ran on 64 machines of 8 cores with SeaweedFS, and one more for its leader, as [the manual](../docs/machines.md) has it: 1,000 workers of 3 GiB, `--link-rate 200mbit --recheck never`, and no injected fault.

| Step | Seconds | Result |
|---|--:|---|
| `gen` | 53.1 | 6,000M and 900M rows, seed 3583002512 |
| `join` | 119.3 | 5,400,034,394 rows in 2,412 files of 323 GB, by lookup. No replacement, and no round redone |
| `verify` | 99.7 | Exactly the join |

The mesh took 4.5 s, round 1 was saved at 67.9 s, and publishing took 8.3 s. The workers used 17,030 s of CPU and at most 830 MiB each. The store was sent 5,010 requests again.

Two leads:
- The right table's rows without a partner were not counted, though no worker was replaced. The report says that one "died or was too slow"; which, and why, was not traced.
- The terminal said "the store stopped answering" eleven times in the first minute. The slowest 1% of downloads took over 14 s.

No worker was killed, so the changes to recovery have not run at this size.
