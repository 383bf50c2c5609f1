# The output's codec

## The problem

The output is three quarters of what a worker of the main job sends, and its uplink is the roofline. Zstandard makes it smaller for more CPU.
An earlier comparison found the two codecs equally fast and left Snappy the default, but it had only one kind of worker. Which is faster depends on whether the link or the cores are the limit.

## What Zstandard saves and costs

We wrote one worker's output uncompressed, at 69f25f31, and compressed each page again. MB, and milliseconds of one thread's CPU on a busy machine:

| `nightly`, 5.4M rows | As encoded | Snappy | Zstandard's fastest level |
|---|--:|--:|--:|
| `annotation`'s strings | 194 | 110 in 223 | 82 in 720 |
| `provenance`'s strings | 69 | 36 in 89 | 27 in 289 |
| Floats and timestamps | 63 | 63 in 4 | 57 in 124 |
| Random integers | 82 | 82 in 4 | 82 in 80 |
| Bit-packed indexes | 79 | 79 in 11 | 76 in 165 |

| All pages | `nightly` | `annotated` | `alleles` |
|---|--:|--:|--:|
| Snappy | 371 in 331 | 340 in 525 | 31.6 in 34 |
| **Zstandard's fastest level** | 324 in 1,383 | 278 in 1,874 | 26.3 in 192 |
| Without entropy coding where nothing matches | 334 in 1,109 | 290 in 1,625 | 29.2 in 143 |
| Without entropy coding of literals | 351 in 1,199 | 298 in 1,699 | 28.5 in 170 |
| A window of 64 KiB, for 1 MiB | 324 in 1,864 | 277 in 1,963 | 26.3 in 190 |
| Huffman codes alone | 399 in 633 | 559 in 998 | 27.1 in 71 |
| *A second run:* Zstandard's fastest level | 324 in 1,402 | 278 in 2,056 | 26.3 in 90 |
| A window of 256 KiB | 324 in 1,410 | 278 in 1,940 | 26.3 in 84 |
| Its default level | 323 in 2,498 | 276 in 3,421 | 26.4 in 143 |
| Snappy's matches, converted to Zstandard | 325 in 1,161 | 289 in 1,737 | 26.3 in 91 |
| Snappy's better encoder | 369 in 1,055 | 335 in 1,316 | 30.6 in 56 |

We had guessed that the bit-packed pages wasted the time. They do not: strings are two thirds of it, and four fifths of the gain. So a codec for each column, or leaving out
entropy coding, gives up a fifth of the gain to save a quarter to a third of the cost, and is no third choice worth having. Huffman codes alone suit `alleles`, and save 3 MB more on `nightly`'s numbers, but we would have to
write Zstandard's frames ourselves. The converter saves 17% of the time and loses 4% on `annotated`. We changed no option.

Of 24 tables of `make cliffs`, from seed 700, 21 had an output of over 1 MB. Zstandard left 0.48 to 0.92 of Snappy's bytes, with a median of 0.71, for 2 to 20 ns more for each, with a median of 6.
That is about 20 ns for each byte saved, as on `nightly`. In a whole job it costs more than in this loop: 1.7 CPU-seconds for 377 MB on the slice. So the model has 0.86 and 4.5 ns.

A dictionary page of up to 16 MiB used to be put together whole for Zstandard, and is now streamed. We did not measure that by itself. `make memory` passes with `--codec zstd`.

## Which is faster

Seconds of a job with each codec named, in turns on an idle machine, every answer verified. The first four are sides of `bench/run slice`, whose 16 workers share 32 cores with the store.
The last two have 4 workers, each held to the 4.63 cores of a function of 8 GiB, and came after partners were written straight from the build rows.

| | Snappy | Zstandard | `auto` takes |
|---|---|---|---|
| Flat | 13.5, 14.8, 17.2 | 14.2, 14.9, 15.8 | Zstandard |
| With the burst | **11.7, 12.1, 13.6** | 12.5, 13.8, 15.3 | Snappy |
| 2 GiB | **14.2, 14.9, 15.1** | 15.7, 16.0, 16.4 | Snappy |
| 2,400 Mbit/s | **12.2, 12.8, 14.6** | 12.5, 14.4, 15.4 | Snappy |
| 4.63 cores, flat | 13.5, 13.7, 14.2 | **12.6, 12.7, 13.2** | Zstandard |
| 4.63 cores, half the burst | 11.6, 11.8, 12.5 | **10.6, 11.2, 11.8** | Zstandard |

The slice's worker writes 328 MB for 377. **On a flat link that gains no time there**, since two cores are nearly as busy as the link. The gain needs a function's own cores: 0.6 to 1 s.
Half the burst is about what the grid's forwarding leaves for the output at 1,000 ranks.

On the new engine, `auto` takes Snappy for the flat slice, and four turns agree with that. Snappy took 13.6, 12.3, 15.3 and 12.5 s for 368 MB, and Zstandard 15.6, 12.5, 13.5 and 12.6 for 322. The host was short of cores in the first and third.
In the other two, Zstandard took about 38 CPU-seconds more, and its round 0.5 to 0.6 s longer. Its first part left 0.4 to 1.1 s later. Using it only for the later row groups could save about 0.3 s of the link, by calculation, and was not built.

## The rule

[`plan.ChooseCodec`](../internal/engine/plan/codec.go) asks the model of time about both codecs, and knows nothing of joins. The planner asks it whenever it chooses the plan, which is always before the first row is written.

- Our first rule took the shorter time. It chose Zstandard for 2 GiB, which lost 1.1 s: the model lets the link and the cores work at once, and expects 471 MB where there are 377. Now Zstandard must win with two thirds of the cores.
- The model did not know of the lab's `--cores`. Now it does.
- It takes a worker to use two cores at most, and so chose Snappy for the main job on Lambda. We raised that to four for a function. The planner then took a shuffle for 4 workers with the burst, which ran 16 to 19 s
  where a lookup with Zstandard ran 11 to 12. So only the choice of codec counts more than two, and the estimate of a job on large functions remains too slow where it is short of CPU.

The estimate still takes an input's stored bytes for Snappy's, whatever its codec, and an uncompressed output for as small as Snappy's.

`--codec snappy` is no longer a default that is spelled out, so it is another job than one without the flag, as it was at 767092a9.

### All of a worker's cores count

Counting only two thirds of the cores suited the library's encoder. [Ours](zstd-from-known-matches.md) takes about a fifth more CPU than Snappy, and the rule still chose Snappy for 2 GiB. So that discount is gone, except for a machine whose cores the workers share.

| The model with shortcuts and [small waves](small-waves.md): one unverified run each, on busy cores | Snappy | Zstandard |
|---|--:|--:|
| 2 GiB, flat | 15.9 s, 392 MB | **14.7 s**, 323 MB |
| 3,000 Mbit/s | 9.5 s, 397 MB | 9.5 s with two leftover rounds, 332 MB |

`auto` now takes Zstandard on both, as it did on the flat link and with the burst. The workers' CPU time was no higher with it. The model gives a worker twice its part of Lambda's CPU, and we did not repeat the slice at 2 GiB.
Prose costs Zstandard more, so a small worker may lose time on it.

### It no longer costs more

After [the pages became cheaper](cheap-pages.md), `nightly` takes 11.7 user seconds with Zstandard and 12.6 with Snappy, whose encoder still searches. The rule had charged it 1.5 ns for each byte, and so chose Snappy with the burst: 368 MB for 305.
Now only an output with prose is charged. With that the model would choose Zstandard everywhere, since fewer bytes are also less CPU. But readers pay for it, so it must also spare the links 2% of the job's time.

## Not built: the other bytes of the uplink

Keys travel as 8 bytes of hash. Sorted and delta-coded, n of them would each save about log2(n) - 2 bits, which we calculate at 3 MB of a worker's 515 on 16 ranks, and 2 on 1,000, for a sort.
The saved partition already is the frames as they came, and build rows and answers are [packed by column](row-frames.md), with their strings in Zstandard. We tried no other packing.
