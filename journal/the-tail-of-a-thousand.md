# The tail of a thousand workers

**Problem.** The scale model took 24.6 s where b816a44 took 20.9, and the aim was 0.7 of that. We read the reports of [three clean runs](../bench/results/scale-model-steps.json) rank by rank, and traced the coordinator on one machine.

## Where its seconds went

| Seconds | What |
|--:|---|
| 5.7 to 7.1 | Starting, planning and tidying. b816a44 took 3.5 to 4.0, mostly for 5,000 footers at the test store's pace |
| 9.7 to 10.2 | Until the median rank has its last answers. **Its downlink needs 8.7 s:** 21 MB of input, and 10 MB of exchange that the grid carries twice |
| 3.2 | It uploads the last wave, and 4 MB that were too few for a part |
| 2.0 to 3.1 | The last rank, where b816a44's took 1.2 to 2.0 |
| 0 to 1.8 | A leftover round |
| 1.4 to 1.7 | Publishing |

So the aim of 14.6 s is out of reach on those machines: b816a44's start, the uplink's 9.3 s and publishing are 14.5.

**A wrong guess:** that the tail was the store's stalls. Most late ranks shared one or two slow machines, and our own remedies made them later.

## What we changed

Only the first row was timed alone. The others' gains are counts from those reports or from profiles, with the link's time for them.

| Cause | Change | By itself |
|---|---|---|
| Later waves' downloads held up the build and the first wave, while the uplink had nothing to send | On the grid, a wave's download waits for the last wave's answers, or for 1.5 times what they should take | See below |
| Second servers fetched the buckets of owners that were still filling: about 300 to 1,900 times, with 900 calls each | The first wave waits 2 ms more for each rank. A missing rank, or one that was late in the fill, gets no such grace | Up to a fifth of the data frames |
| Such an owner had dropped the piece that it made for itself, and read its build file again | It keeps that, if there are over 16 partitions | 2.8 MB, or 0.6 s, for about half of the latest ranks |
| Six ranks in ten hedged a body, by its size the saved partition. It only shared its link with the exchange | The exchange's bytes keep a transfer's pace as its own do. Silence counts as before | Up to 2.4 MB, or 0.5 s, for nearly all of the latest |
| Three ranks left their rows about 2 s after their last byte. On this link a stalled part takes that long to notice and to send again | The 2 s count from the second try, and a lone part is hedged sooner | 0.36 s for a stall, and we hope the leftover round |
| A call has about a kilobyte, of which envelope, header and the keys' top bits were a tenth | Envelopes have only what has changed, fields are varints, and keys are packed | 0.7 MB of 10.5 by calculation, or 0.3 s. Payloads on 256 ranks fell by 4% |
| A second server loaded a whole partition of under 1 MiB, however slow its link | It loads only its bucket | Nothing on the scale model, whose partitions are larger |
| The planner unpacked every chunk of 38,000 row groups twice, in one goroutine | It draws 2,048. Even steps would draw the same group of every file, so they are uneven | From the last footer to the samples: 0.13 s for 0.5, on a busy machine |
| Each request grew a new goroutine's stack | Handlers' goroutines are used again | At most 3.6% of the CPU on 256 ranks |

## The order of downloads

100 workers with the scale model's share and links, on the grid and on 32 quiet cores, in turns. These runs were not verified.

| | The job, s | The median rank has written | Second requests |
|---|---|---|---|
| As it was | 16.5, 16.1, 15.7 | 11.6, 11.7, 11.4 | 88, 199, 209 |
| **A download waits for the last wave's answers** | 14.4, 15.3, 15.7 | 10.5, 10.4, 11.5 | 12, 6, 428 |
| Build files of 2.8 MB are [downloaded before the plan](downloads-before-the-plan.md) | 15.8, 15.2, 15.2 | 11.4, 11.2, 10.9 | 100, 107, 92 |
| Both | 14.5, 14.5, 15.2 | 10.9, 10.7, 11.7 | 63, 31, 378 |

**We first read that as a second gained, and that was too much.** Later runs showed that the build takes from 2.7 to 4.3 s with or without the wait, perhaps by the last cold start, since these jobs had no spares.
Between runs whose builds took equally long, the wait gains about 0.25 s after a quick build, and nothing after a slow one. [It had gained nothing on the slice](waves.md).
The wait leaves the downlink idle for a moment, so it is only for jobs that write about as much as they read, and not within a burst. It was [deleted](small-waves.md) once waves had become small.

We left out the early download. Beside the wait, the ranks ended no sooner for it, and on 1,000 workers its 900 requests would delay the footers.

## All together

On 32 quiet cores, against 835bd5d0, every answer verified. *A quarter* is 256 workers with a quarter of the scale model's rows and link, whose calls are as small as those of 1,000.

| | Seconds | A worker's CPU, s | Second requests |
|---|---|---|---|
| *A quarter*, at 835bd5d0 | 24.3, 24.3, 24.0 | 1.52, 1.32, 1.31 | 3,355, 2,415, 1,988 |
| In turns with that, the second to sixth changes and the planner's | 23.9, 22.1, 22.5 | 1.35, 1.15, 1.20 | 1,829, 1,430, 1,694 |
| All changes, on another machine and not in turns | 18.1, 18.8, 18.3 | 1.06, 1.02, 1.02 | 1,558, 891, 1,141 |
| 100 workers, at 835bd5d0 | 16.5, 14.7, 16.1 | 1.83, 1.37, 1.33 | 233, 22, 166 |
| In turns with that, all changes | 16.0, 14.5, 14.9 | 1.36, 1.36, 1.38 | 327, 100, 166 |

*All changes* also sends the whole of a wave at its end. None of those six runs had a leftover round, where four of the first six had one. In *a quarter* the reads fell from about 11,000 to 4,900.
Much of its gain should be the smaller loads of second servers, which the scale model does not share. On 100 workers the ranges overlap. None of this ran on 1,000.

## The CPU, which we could not bring down

A worker of the scale model takes 1.3 s among 64 and 2.3 among 1,000. In *a quarter*, writing to the links has 11%, reading them 9%, Go's scheduler 9%, and packing small pieces 10%. Nothing stands out.

For `nightly` on 8 workers, user time was 32 to 34 s in every run, and system time 12 to 36 s, by [how cold the memory was](cpu-profile.md). A worker peaks at 880 MB, of which 510 are live.

| Tried | A worker's peak, MB |
|---|--:|
| Garbage may be an eighth of what is live, and not half | 836 |
| That, and 16 MB at least and not 32 | 793 |
| Only one wave is looked up ahead | 850, for 855 |

We kept none. Four of the worst tables of `make cliffs` are also mostly fresh memory. Two have long strings that their files hold in 26 and 35 MB, and that we exchange and save as 200 to 300.
One has 753 columns of which a thousandth of the rows match, and we decode them all.

**Seed 91000 did not hang in a join.** It is a semi join with a table of 399 columns, which was to grow until DuckDB needs 5 s. At 80,000 rows DuckDB took 0.5 s, Lockstep 1.6, and writing the tables 24. A table now stops growing before it would take five CPU-minutes to write.

## An independent review

It found no wrong answer.

| Suspected | Tried |
|---|---|
| Packed keys have widths of 54 to 63 bits, and the library has other code for those on arm64 | The test of all widths passes under QEMU |
| A flush leaves a part under S3's least size | 300 drawn uploads, with any rate, memory, writes and flushes. Every part but the last had 5 MiB, and all had the right bytes |
| Short envelopes, packed keys or second copies go wrong after a fault | Seven joins on a grid of 64 through S3, at 20 and 100 Mbit/s. Six had deaths or pauses, three had 256 MiB, and one had symmetric NATs. All gave DuckDB's rows, as did one through the store |
| A reused goroutine or buffer is still in use | The race detector finds nothing in the tests of the exchange, the lookup, the scan and the store |
| A hedged last part's loser marks the upload only after its handle is made | A wrong guess: the call waits for a loser that it cancels |
