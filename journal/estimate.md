# A job's time before it runs

## The problem

A new user had to name a number of workers, and could not know what a run would need or cost without paying for one.
Both questions need the same thing: the time of a job as a function of its workers, from metadata alone.

## The design

A program says what work it expects (`Program.Forecast`): for each phase, the bytes that a rank reads, exchanges and writes,
and its CPU time. [`internal/platform/estimate`](../internal/platform/estimate/estimate.go) knows the platform, and nothing of joins:

    launch   the slowest of n cold starts, or the coordinator's planning if that is longer
    work     for each phase, the busiest of: the downlink, the uplink, a worker's cores, the machine's cores
    waits    each phase's first read and the chance of a hedge; each round's last part and log entry; publishing

Its constants are [the model of AWS](../docs/lab.md#the-model-of-aws), counts of requests in the code, and rough costs of a byte.
One was set from measurements: 25 ns of CPU for a value, which we first put at 15. None is particular to a workload.

The join's forecast is its planner, with guesses from the footers where that reads a sample of rows. So the refusals, the
choice of plan and the number of rounds come from the code that a run uses. Two guesses matter:

- **Order.** A table is taken to be sorted if a quarter of its row groups have ranges of some column that do not overlap another's.
  The planner keeps such a table in place, and if the column is in the key a rank needs only its own slice of the other table.
- **Repeated keys.** If the large table stores its key in fewer bytes than the small one does, its keys repeat, and the output shrinks.

`--workers auto` tries numbers a quarter apart, and takes the fewest within half a second, or 5%, of the fastest.

## Against measured runs

The estimates are for `--cloud aws` at 625 Mbit/s on 32 cores, and newly generated tables. The measured times are medians of earlier runs on
a quiet machine, from [bench/results](../bench/results). Those of the first three rows had the modelled store but no cold starts,
which add about a second. The plan was predicted rightly in all four.

| Workload | Rows | Workers | Estimate, s | Measured, s | Ratio |
|---|--:|--:|--:|--:|--:|
| nightly | 50M | 32 | 7.6 | 5.9, without cold starts | 1.28 |
| annotated | 50M | 32 | 6.1 | 4.8, likewise | 1.29 |
| alleles | 50M | 32 | 5.5 | 3.7, likewise | 1.49 |
| nightly | 96M | 16 | 14.7 | 11.0 | 1.34 |

We had seen these times while writing the model, so they are no blind test. `bench/run estimate` compares like with like, on 100M rows.
On a quiet machine its [18 runs](past-benchmarks.md#the-dry-runs-estimate) had ratios of 0.81 to 1.32. The model overrates what more workers gain there:
for nightly it expects 32 workers to save 4.3 s over 16, and they saved 0.6 s. On a machine with a load of 60 to 90 for its 32 cores, jobs of 25M rows took
twice the estimate (ratios 0.49 to 0.55, with 15 ns for a value): the model assumes that the machine is the job's alone.

## What it gets wrong

- **Skew is invisible in a footer.** For nightly's Zipf keys it expects an output 1.4 times the real one, and about twice the exchange.
  For annotated the output is 1.5 times too large, for alleles right. So it errs on the slow and dear side where links are the limit.
- **So is the number of partners.** It assumes one for each row of the larger table.
- We first took rows between workers to compress less well than in a file. They compress as well, and the guess doubled the exchange.
- Nothing checks it at 1,000 workers, where a prefix's limit on requests, which it leaves out, will matter.

## Rejected

| Option | Why not |
|---|---|
| The planner's real sample | It would see the skew, but reads tens of megabytes of rows, and with `auto` that would delay every launch |
| A fixed number of bytes for each worker | Right for one link rate and one kind of machine, and it gives no time or cost |
| Always the whole quota | A small job would pay for a thousand cold starts, and wait for the slowest of them |
| Choosing in the coordinator | The lab must know the number before it starts, and workers are launched before planning |

With `auto` the footers are read twice, by the submitter and then by the coordinator, and only the second time overlaps the cold starts.

## Bytes and cost after a resume

Usage came from heartbeats and was kept in memory, so a resumed job reported only its last run. Each log entry now has the job's total, and
a resuming coordinator starts from the last report, or else from that. The total is in GB-seconds too, since a job may be resumed with other
memory. Our first test of it lost two thirds of the saved rounds' bytes: the last heartbeat was up to 400 ms old when a round was saved.
A worker now sends one just before its checkpoint.

## Requests through the store, and a price for transfer

The model gave an all-to-all through the store one slow write and one slow read, and no requests. But each rank reads a range from every sender, and from 144 ranks each byte
goes twice. It now counts both. Seven all-to-alls of 1,000 ranks are 434,000 reads, or 79 s of a prefix's 5,500 a second; that size was not run. For 8M x 1.2M rows on 32 workers,
the estimate of the requests' cost went from $0.00079 to $0.0033, and one run's was $0.0035. It is too high if few ranks have anything for each other.

A price for transfer could have been an objective beside time, with a weight for the user to choose. But a worker's time has a price too, so the transfer becomes the seconds that cost as much,
and the planner's comparisons stay as they were. At $0.02, a gigabyte is 150 s of a worker of 8 GiB. That is far more than compressing it takes, so any price turns compression on.
