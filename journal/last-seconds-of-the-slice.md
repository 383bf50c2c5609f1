# The slice's last seconds

**Problem.** After [the changes that took it from 33 s to 11](roofline.md), the slice was still 4.5 s above what its uplink needs, and made 38 to 40 requests a worker.
We traced 42 runs on 32 cores that ran nothing else: every request at the model of S3, and each worker's link and the busy cores five times a second.

**We saved two requests a worker, and no time that we can show. No aim is met.** At de1465a3, in turns, with every answer verified:

| | b816a44, s | Now, s | Ratio | Aim | Requests a worker (aim 35) |
|---|---|---|--:|--:|---|
| Flat | 11.0, 11.0, 11.7 | 10.5, 10.7, 11.0 | 0.97 | 0.72 | 35.1, 35.8, 36.3 |
| With the burst | 9.4, 9.8, 10.4 | 9.8, 10.3, 10.5 | 1.05 | 0.62 | 33.9, 35.5, 40.1 |
| 2 GiB | 11.8, 12.4, 13.0 | 11.1, 11.8, 12.7 | 0.95 | 0.75 | 34.1, 36.3, 37.8 |

With the burst, each of our three runs drew a stall of the store, and none of b816a44's did. The host's speed varies too: the same work took 110 to 147 CPU-seconds within an hour.

**With the burst it may have become slower.** Five more turns, against 835bd5d0, have a median of 11.0 s for 9.9, at the same CPU. Stalls are in brackets.

| | The job, s | Its round | The two ends |
|---|---|---|---|
| 835bd5d0 | 10.5, 9.6, 10.4, 9.8, 9.9 | 7.5 (2), 6.7, 7.1 (1), 6.9, 6.3 (1) | 3.0, 2.9, 3.3, 2.9, 3.6 |
| de1465a3 | 11.0, 10.3, 11.1, 11.3, 9.4 | 7.2, 6.6, 7.9 (2), 8.3 (2), 6.5 | 3.8, 3.7, 3.2, 3.0, 2.9 |

**More turns show no loss of a second. One of 0.4 s is at the edge of the noise.** We ran 835bd5d0, 417b9a7c, and the latter with four suspects undone: [the test of publishing once](stores-that-cannot-work.md),
22b713da's shared link and idle discount, the whole wave, and the later footer. The order changed with each turn and the data with every second, and all 56 answers were verified.
These are means of 17 turns. They leave out the first, in which 835bd5d0 met a cold machine and took 13.6 s, and an incomplete last one. [All runs](../bench/results/slice-against-b816a44.txt) are kept.

| | The job, s | The median rank | From it to the round's end | Runs with over 0.7 s of that | The two ends | Stalls in all |
|---|---|--:|--:|--:|--:|--:|
| 835bd5d0 | 9.44 (8.3 to 11.2) | 5.89 | 0.34 | 2 | 3.21 | 19 |
| 417b9a7c | 9.80 (8.4 to 12.0) | 5.96 | 0.54 | 7 | 3.31 | 17 |
| undone | 9.59 (8.4 to 10.8) | 5.96 | 0.50 | 3 | 3.12 | 23 |

Turn by turn, with 95% confidence, 417b9a7c takes 0.37 ± 0.38 s more than 835bd5d0, and 0.22 ± 0.49 more than with the suspects undone.
We had guessed that the test of the store pushes planning into another second, but the ends differ by only 0.1 s. Half of the difference is the wait for the last rank, and every long wait was in a run with a stall.
So a stall may cost more, though the mean wait is nearly as long with the suspects undone. A whole wave makes longer parts to send again, and the shared link may delay a hedge. We did not time those apart, and reverted neither:
each has a gain of its own, and undoing all four gained no more than the noise. Timing each alone, with a stall forced on a late part, would settle it.

## One run

Flat, with a character for each 0.2 s. It has tenths of the link as the workers' mean, or of the machine's cores, and `A` is all of it.

    seconds  0    1    2    3    4    5    6    7    8    9    10
    down     0059A4029AAAA89A989998AA9899889971320000000000000000000
    up       00000002774048788AA985888899989AA9A9AAAAAAAA95000000000
    cores    013221058869889989899988A99899A999A89833333332010555200
             plan   build waves                     backlog  publish

## Each second

Means of three traced runs with this entry's changes, while the host was slow. Their answers were not verified. The parts of planning, and of the idle uplink, are read off the traces and are good to 0.1 s.

| Flat | Burst | What | What would take it away |
|--:|--:|---|---|
| 0.4 | 0.4 | A look at the claims, starting the lab, and listing | On Lambda no lab starts, which is about 0.1 s |
| 0.8 | 0.7 | 111 footers. Most of it is waiting for the store's next second: planning makes about 170 reads, and the slice has 88 a second | A plan that needs no footers |
| 0.25 | 0.25 | The samples. The longest is a row group of 8 MB on one connection | Fetching that beside the footers: 0.1 s, by estimate |
| 0.25 | 0.25 | The claim, the tests of the store and the log's first entry | Nothing, while a refused job must write nothing |
| **6.4** | | **The uplink carries 498 MB** | Fewer bytes, for which there is no CPU here |
| 0.65 | | It is short of bytes until the partition is saved. Links take 0.06 s, and the build and cutting the partition wait for cores | More cores |
| 0.6 | | It is at eight or nine tenths for the first four waves, and so are the cores | More cores |
| | **6.25** | **The cores are busy**, until the median rank's last part. The workers take 137 CPU-seconds, and the server, its model and the network 55 | A function's own cores |
| 0.4 | 0.15 | The last rank, and the log's entry. It is 0.2 s, or up to 1.2 if a part stalls | Smaller parts, and more requests |
| 0.7 | 0.75 | versitygw copies the parts together | Another server |
| 0.9 | 0.85 | About 16 requests in a row. Ten are for the inventory and its removal | Amazon's S3 needs no inventory |
| 11.3 | 9.6 | | |

A worker of 2 GiB has 1.16 cores for 7 CPU-seconds, which is 6 s. In two traces before these changes, it matched its last rows 0.7 to 1.1 s later than a large worker, and had a shorter backlog.

So on this machine all three sides are short of CPU while rows flow, and the two ends take 3.2 s. The aim of 7.9 s leaves 1.5 for those.

## What changed

| Change | By itself |
|---|---|
| **A wave is sent whole.** It gives 61 MB, a part had 54, and the rest was too small to flush, so it waited for the next wave. After a flush, a part is now cut off only if that leaves enough for another | 191 writes for 223, or with the burst 207 for 225. The median rank had written after 7.45, 7.70 and 7.81 s, for 7.73, 7.74 and 7.74 |
| **A footer is asked for once the file's first rows are in.** Planning leaves the limit used up, so each worker's footer was refused along with its download | Flat, 24, 47 and 84 requests were refused, for 52, 73 and 105. With the burst 83 to 105, for 72 to 75. That depends more on when in the store's second a job starts |
| **A hedge that is refused costs no token.** A read that stalled while the limit was used up spent all three tokens in 150 ms, and then waited 2 s for the next | On a fake clock it now ends within 0.25 s of the refusals. In 4 of 30 earlier runs the build took 1.3 to 1.6 s for 0.7, and each of those had a stall. We infer this cause, and did not trace it. Six runs since took at most 1.04, which is too few to tell |

The three were timed together, in turns against the commit before them. Each row has the figure that only it should touch.

Holding a part back for every writer would have delayed those that never flush by a third of a part. Longer parts count against the same memory, now in bytes, and a worker without room for three has none.

## What gained nothing

Seconds are the round's, or where it says so, until the median rank had written.

| Tried | Result |
|---|---|
| Touching 900 MB of the heap while the job is planned | With the burst 5.3, 5.8 and 5.9 s, for 5.6 and 5.9. On huge pages that costs all workers only 3 CPU-seconds. A profile on a busy machine had suggested several times as much |
| Zstandard for the output: 321 MB for 368 | Written after 7.1 to 7.7 s in six runs, and with Snappy after 7.3 to 7.5. It takes 25 to 40 CPU-seconds more, and the uplink then waits for the cores |
| Row groups of half a file; as large as the writer allows | 364; 361 MB. Written after 7.5 s, once each |
| No compression between ranks, with the burst | 5.4 and 5.5 s, beside 5.4 to 6.3. Copies and encryption take what Zstandard did |
| A quarter more reads a second, to see what fewer reads in planning would give the round | Written after 7.3 and 7.5 s. We had blamed the first downloads, which are refused for 0.3 s, but the build hides that |
| klauspost/compress 1.21.1 for 1.20.5 | On our strings, in a loop on a busy machine, no difference that we could tell |

**Not built.** Zstandard only for the last waves, when cores are idle, might save 0.3 s. But a job's files are promised one codec. Overlapping two of the inventory's requests would save 0.09 s, and nothing on Amazon's S3.
