# Where the slice's seconds go

[A later entry](the-main-jobs-seconds.md) has newer figures.

**Problem.** The slice took 32.8 s at 767092a9, where b816a44 took about 11.5 and the uplink needs 6.4. Without [the recheck](recheck.md), and on the new engine, it still took 1.2 times b816a44's time.
So we logged every request, each link's bytes and the machine's busy cores, ten times a second, in a build that was patched for that.

## Now

At 5d70fd53, in that build, on 32 quiet cores. Medians of three turns; [every run](../bench/results/slice-against-b816a44.txt) is kept. *Before* is 2c15e72b, against b816a44 in other turns.

| | b816a44, s | Now, s | Ratio | Before | Aim | Requests a worker | Before | Aim |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Flat | 11.9 | 11.5 | 0.96 | 1.23 | 0.72 | 38 | 38 | 35 |
| With the burst | 10.1 | 9.1 | 0.90 | 1.11 | 0.62 | 43 | 47 | 35 |
| 2 GiB | 11.4 | 11.2 | 0.98 | | 0.75 | 37 | | 35 |

**No aim is met.** b816a44's own median was 10.6 s and 9.6 in the earlier turns, so the ratios are good to about a tenth. Our own times fell from 13.1 s and 10.7.
Of the requests, 34 or 35 are served, and the rest refused in the first two seconds.

## Each second that is left

Means of those runs. What is within the first and last rows comes from single traces.

| Flat | Burst | 2 GiB | What | What would take it away |
|--:|--:|--:|---|---|
| 1.7 | 1.5 | 1.5 | **Planning.** Starting the lab and listing take 0.3 s, the footers 0.2, the sample 0.2, and the claim's five requests in a row 0.3. The rest is waiting for the store's limit on reads | [Planning the build without the larger table's footers](downloads-before-the-plan.md) |
| 6.4 | | 6.4 | **The uplink is busy** with 498 MB: 368 of output, 92 to other ranks, 33 of the saved partition, and headers | Zstandard saves 0.6 s where there are cores for it. `--any-order` saves as much |
| 1.1 | | 1.6 | **The uplink is short of bytes.** Links take 0.1 s. The build takes 0.6, and fills it by half. The first wave is written after 1.6 s, and for 3 s more the downlink and the cores bring only nine tenths of what it could send | Less CPU |
| | 5.3 | | **All cores are busy.** The workers take 120 CPU-seconds, and the S3 server, its model and the network about 35 | A function's own cores. Four workers took 3.1 s for this, once |
| 0.8 | 0.6 | 0.7 | **The last rank, and the log's entry.** Every other run has a part that stalls, and is sent again in 0.7 s. With the burst it is the last part's way up, at one connection's rate | Smaller parts, for which the limit on writes has no room |
| 1.6 | 1.5 | 1.5 | **Publishing.** versitygw copies the files together for about 0.7 s. Its inventory takes 0.5. Checks, `_SUCCESS` and the report take 0.3 | Amazon's S3 needs no inventory |
| 11.5 | 9.0 | 11.6 | | |

The aims were 8.6, 6.3 and 8.5 s. With the rows in order, the busy uplink and publishing alone take 8.0 s here, and with the burst the cores and publishing take 6.8.

We left the claim's and the commit's chains as they are. Nearly each step's order is one of [the location's rules](../docs/location.md#the-rules). The four that could overlap would save about 0.25 s, most of it only on stores that need an inventory.

## What changed

One run differs from the next by a second, so most changes were judged by the part of the trace that they touch, and not by the job's time.

| Change | By itself |
|---|---|
| [A download before the plan, and fewer requests](downloads-before-the-plan.md) | The build takes 0.7 s, for 1.3 to 2.2. The round begins after 1.4 s, for 1.9, as medians |
| [Answers are kept for the next wave](answers-again.md) | 12 MB a worker |
| A wave has about 64 MiB at most | With the burst the planner took one, since its model saw only the keys that more would ask for again. The cores then waited for the download, and the uplink for the cores |
| The first wave is halved | It is written 1.0 s after the build, for 1.5, though that was with Zstandard. It costs two requests |
| So is the last, on a fast link | The last upload takes 0.4 s, for 0.7. Two more requests |
| What a wave has written is sent at its end, from a third of a part | A wave's row groups end together, so 53 MB waited for all of the next wave to fill a part of 54. With Zstandard, the upload ended 0.5 to 1.1 s after the rows, for 1.3 to 1.7, though on a busier host |
| Several goroutines cut the partition that is saved | It fills the uplink between the build and the first wave. Not timed alone |
| A rank stays while its last part is sent again at full speed | Two of three runs with the burst had a leftover round, which cost 2 s or more. None of 33 runs on all sides has had one since |
| The choice of codec trusts only two thirds of a shared machine's cores too | The flat slice now takes Snappy. Zstandard saved 46 MB for 30 CPU-seconds more, and its round took 8.2, 8.8 and, on cold memory, 11.9 s against 8.0 to 8.5. That was before a wave was sent at its end, and we have no quiet comparison since |

**Wrong guesses.** We took the round's idle uplink for gaps between waves. Most of it was the machine: 28 to 30 of its 32 cores were busy. We tried the burst without compressing between ranks, which sent 78 MB more and gained nothing that we could see.

## Before the new engine

Medians of three, in turns, on a flat link, at 32b2719.

| | Seconds | Before the round | The round | Publishing | MB a worker | Workers' CPU, s | Requests a worker |
|---|--:|--:|--:|--:|--:|--:|--:|
| 767092a9 | 32.8 | 2.2 | 10.5 | 20.0 | 392 | 180 | 152 |
| No recheck, and the new dictionaries, with Snappy | 13.0 | 2.3 | 9.7 | 1.4 | 368 | 135 | 34 |
| The same with Zstandard, which is the default here | 12.9 | 1.8 | 9.6 | 1.5 | 322 | 168 | 32 |

So nearly all of the gain is the recheck that Amazon's S3 never needed. The dictionaries save a quarter of the CPU, and perhaps 0.8 s of the round, which is within its range. Zstandard saves 46 MB, or 0.6 s of the link, and no time that we can see.
We had expected fewer bytes to show at once. They do not, since the uplink is not what the round waits for: 16 workers share 32 cores here, and the link is idle for a third of the round.

With `--recheck always` the slice took 2.5, 3.2 and 4.8 s more, as medians of three at each of the three commits. The aim is 1.5. A copy meets the model's stalls like any other transfer, and the worst run took 21.5 s.

Against tuned DuckDB, `nightly` takes 1.08 of its CPU and the left join 1.09, where the aims are 0.9 and 0.75. [Most of the gap seems to be fresh memory](cpu-profile.md), which the engine's pool should reuse.

## Fault runs on an overloaded machine

Three scenarios failed once, at a load of about 200 on 32 cores, just after Zstandard became their codec. In one, workers that live for 9 s took 15 to start. In one, a healthy rank left its rows as late. In the third, a throttled
rank left its rows and was never evicted. To tell the load from the change, we ran the three six times at 767092a9 and six times on the new code, side by side, at a load of 70 to 110. All 36 passed, and no test was changed.
