# Ask a slow link for no more than it can queue

The limit on downloads has since given way to [a bound on bytes in flight](bytes-in-flight.md), and the rows fetched ahead to [waves](waves.md).

Other work kept the machine's load between 50 and 230, so the times are noisy. Each figure is one run, and every answer was verified.

## The problem

Two jobs on slow links took far longer than their bytes explain: that of [short lives](short-lives.md), and `bench/run deaths`
even without deaths. We expected to find too many bytes. But the stages of a round showed tails: at half the size of `deaths`, the
median rank had its keys after 0.5 s and the last after 2.2 s, and the median matched its rows by 5.2 s and the last by 9.6 s.

A rank fetched up to eight columns of three splits at once. A link of 25 Mbit/s queues 312 kB, which is five of the largest
packets. Our reading is that the connections overran the queue, and that those which lost several packets in a row, the mesh's among
them, sat in TCP's back-off. We took no packet trace; the evidence is that the tails go when the connections are few.

## Few downloads at once

[This has since been removed](large-requests.md#slow-links).

`store.FitLink` allows as many ranged reads as 100 ms of the link has room for at 128 KiB each, and at least two. It also holds each
connection to that window. From 335 Mbit/s on, or if the link's rate is not known, it does nothing.

`deaths` at half size (100 workers, 30M rows), clean:

| Reads at once | Window | Job, s | Probe rounds, s | Repeated requests |
|---|---|--:|---|--:|
| 32, as before | The kernel's | 40.4 | 9.3, 9.0, 11.5 | 975 |
| 32 | 128 KiB | 37.2 | 11.1, 6.6, 9.0 | |
| 2 | The kernel's | 30.3 | 7.0, 6.5, 6.6 | 655 |
| 3 | 128 KiB | 29.1 | 5.7, 6.7, 6.0 | |
| **2** | **128 KiB** | 28.8 | 6.2, 6.7, 6.2 | 566 |
| 2 | 128 KiB, for uploads too | 29.0 | 5.5, 8.0, 5.2 | 483 |

So the number matters most. A smaller window for the exchange did not help: with 96 KiB for 400 kB, the job of short lives took
17.9 s for 15.2 when nobody was retired.

## A replacement's way back into a lookup

No rank answers before it has everybody's requests. A replacement loaded its partition first, so everybody waited for that too.
Now it reads its keys, sends its requests, and loads the partition meanwhile. And a rank that waits for a dead owner has an idle link, so it
fetches two seconds' worth of its rows. `deaths` at full size, with a kill every second:

| | Job, s | Probe rounds, s |
|---|--:|---|
| Before all of this, on a quiet machine | 96.1 | 19.6, 28.5, 28.6 |
| Few downloads; partition and keys side by side; 2 MiB of rows fetched ahead | 80.7 | 18.1, 22.1, 22.3 |
| **Keys before the partition; two seconds of rows fetched ahead** | 65.8 | 15.1, 14.3, 15.3 |

The load fell from 130 to 50 between the last two rows, so some of that gain may be the machine's. The clean run after the last
took 35.5 s, where it had taken 44.1.

Those were runs of the same job by hand. `bench/run deaths` itself then gave 55.1 s clean and 92.8 s killed at a load of about 200. In another turn
it gave 35.0 s on a nearly quiet machine, and 110.4 s once the load was back above 130. The three ratios are 1.85, 1.68 and 3.15, and
no pair had equal conditions. So the aim of 2.1 times has yet to be shown on a quiet machine.

## What is left

- **Waits come in chains.** A survivor waits for a replacement's answers, and that one for the requests of whoever died next. Answering each rank as
  its requests come would remove a link of the chain. It needs requests and answers in one all-to-all, whose sends would wait for
  its receives, and the exchange through the store cannot do that in two levels. We did not build it.
- **A round's output goes up only after its input is read.** It is 5.8 MB, which is less than one part. That is 1.9 s of a round of 5.3.
- **A worker reads 25 MB for a share of 16.** By the files' layout about 4 MB are keys, read for the survey and for the lookup, and most of the
  rest is the pages around each cut. Columns' pages end at different rows, so no cut avoids that.
- **Six kills in 74 were found only by the timeout.** The killed worker's connection probably ends with a reset, which the coordinator does not
  take for a death. Their early launches often went to waste, as the next death's replacement got the warm process.
