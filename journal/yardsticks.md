# Two yardsticks in place of a thousand functions

**Problem.** The main job's share took 10 s on 16 workers, but they had a whole prefix's requests to themselves. At full size on 64
packed machines, the machines were the limit. Neither told us what a thousand functions would do. The model of AWS was also wrong
in two ways: a function's link has a burst, and one small request in 100,000 stalls, not one in 500.

[The slice](../docs/benchmarks.md#the-slice-and-what-one-fault-costs) keeps a worker's real size and has few of them.
[The scale model](../docs/machines.md#the-scale-model) keeps their number and makes them small.

| Question | Choice | Why |
|---|---|---|
| Who counts requests? | The store's model | It sees the coordinator's too, and those of a worker that died, and it is the same for every version |
| How fast is a burst? | 16 times the link's rate, which is 1.2 GiB/s | That is the middle of what was measured, and as a multiple it scales with the link |
| Has a slowed link a burst? | No | With 300 MiB in hand it would hardly be slow before the job ends |
| Where does a large request stall? | Before its answer, as a small one does | We have no measurement of stalls within a body. It is the kinder case for a read |
| When is a fault late? | At a share of the same version's clean run, from its first started worker | A fixed time would be late for one version and after the end for another |

The code of 159cb22 on the slice, one run each on a shared machine:

| | Seconds | Requests a worker | Of those, refused |
|---|--:|--:|--:|
| Flat link | 28.9 | 357 | 225 |
| With the burst | 24.5 | 340 | 210 |
| No limit on requests | 10.2 | 154 | 0 |
| Workers of 2 GiB | 25.2 | 375 | 241 |

**Not modelled.** Lambda's limit of 1,000 new functions in 10 s, and the smaller burst of a sandbox that is used again soon: our bucket fills at the link's rate.
