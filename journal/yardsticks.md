# Two yardsticks in place of a thousand functions

**Problem.** The main job's share took 10 s on 16 workers, but they had a whole prefix's requests to themselves. At full size on 64
packed machines, the machines were the limit. Neither told us what a thousand functions would do. The model of AWS was also wrong
in two ways: a function's link has a burst, and one small request in 100,000 stalls, not one in 500.

[The slice](past-benchmarks.md#the-slice-and-what-one-fault-costs) keeps a worker's real size and has few of them.
[The scale model](past-runs-on-machines.md#the-scale-model) keeps their number and makes them small.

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

## The corrected model

Others' traces showed four things that [the model](cloud-model.md) lacked. The long stalls went into the model itself. The rest are sides, since each holds only for some nights or some accounts.
b816a44 with the new model, on a machine of its own, three turns with new data. The host was busy in the first, in which every side was slower.

| Side | Seconds | Median against |
|---|---|---|
| `flat` | 14.1, 13.2, 11.1 | |
| `burst` | 12.0, 11.5, 10.3 | `flat`: 1.7 less |
| `steps` | 12.6, 9.9, 10.0 | `burst`: 1.6 less |
| `reused` | 11.6, 10.0, 10.4 | `burst`: 1.1 less |
| `cold` | 14.7, 13.7, 13.0 | `flat`: 0.5 more |
| `2400` | 11.9, 10.0, 10.4 | `flat`: 2.8 less |

We expected the steps and the smaller burst to cost something. Neither can gain time, so the differences above are noise, and say only that the cost is under about 1.5 s:
with any fast link this version takes 10 s, so the link is not its limit. Three more runs of `steps` took 11.4, 10.7 and 10.8. Cold starts cost 0.5 to 1.9 s within a turn, less than their own length, as workers start while the job is planned.

The stalls were not timed by themselves: there is about one in a run, so three runs could not show it. By draws for the slice's 11.7 GB, a run has a stall of over 3 s
in 41% of cases, where it had in 57%, and one of over 8 s in 18%, where it had in none. The 21 runs of b816a44 had 16 stalls between them, and none took over 14.8 s.

**The old version gets the model as a patch,** bench/ports/b816a44.patch. Last time the lab's changes could be committed before the product's, so one commit had the old code and the new lab.
Now the history has moved on, and a patch also works where there is no git.

## A test of requests and bytes

Between b816a44 and e28b7412 the slice went from 32 requests a worker to 153, and from 319 MB a worker to 392, and no test failed. One now holds a job of four workers to 7% above today's figures.

| What was counted for the coordinator | Usual load | Six jobs on two cores |
|---|--:|--:|
| What the report says, less hedges and retries | 186 | 214 to 225 |
| What the store saw, less the workers' requests, hedges and retries, with each polled key once | 182 | 177 to 182 |

We guessed that only hedges and retries vary with load. But a coordinator also polls for a rival's claim and log entry, by the clock. The second count also has the requests that the report leaves out.
It errs low under load, probably because a hedge that is called off in time never reaches the store. A worker's 9 requests never varied, and the output by under 100 bytes in 239 MB.
The test cannot see polls that become more frequent.

**Not modelled.** Lambda's limit of 1,000 new functions in 10 s.

## The slice at 78410e4

In turns against 159cb22 with this lab (ffced06). All three runs are given. Nobody was replaced.

| Side | At | 159cb22, s | New, s | Ratio | Goal | Requests a worker: old, new | 1,000 workers: old, new |
|---|---|---|---|--:|---|---|---|
| `flat` | 78410e4 | 25.2, 26.6, 27.1 | 11.3, 11.9, 12.0 | 0.45 | 0.55, met | 358, 31 | $3.69, $1.65 |
| `burst` | 78410e4 | 23.0, 23.3, 24.6 | 10.1, 10.3, 11.0 | 0.44 | 0.45, just met | 363, 34 | $3.22, $1.43 |
| `unlimited` | 78410e4 | 9.5, 10.3, 10.6 | 10.8, 10.9, 11.1 | 1.05 | 1.15, met | 153, 30 | $1.63, $1.51 |
| `2GiB` | ca6f7ef | 24.8, 25.7, 26.2 | 12.8, 12.8, 13.5 | 0.50 | | 349, 39 | $1.00, $0.49 |

The goal of 35 requests a worker is met. The store answers 30, of which 14 are the coordinator's, and refuses the rest.
