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
