# Zstandard from matches that are known

## The problem

The output is three quarters of what a worker of the main job sends, and its uplink is the roofline. [The library's Zstandard](output-codec.md) made it an eighth smaller than Snappy,
but for so much CPU that the planner chose it only on large workers with slow links. Nearly all of that CPU is the search for matches, at every byte.

Two things are known without a search. A page's writer knows where each string begins, and strings that share bytes nearly always share their beginnings.
And a join knows which partner each row has, so it knows every repeat.

## What we built

Package `zpage` writes the frames itself. It takes its Huffman tables from the library and keeps them from block to block. It builds the three FSE tables itself, since the library cannot interleave them.

1. **No search.** A string is compared with two others: the one before, and the last with the same length and first 8 bytes. Numbers get Huffman codes alone, unless they come in runs.
   One page in 32 is also given to the library. If that is 3% smaller, the library gets the next 31, as it does for prose. Trials are now [rarer](cheap-pages.md).
2. **A partner is a plain value, and its repeat is a match.** A dictionary pays an index of 17 bits for every row. A match costs about 22, but a partner that comes once pays nothing.
   That wins while under about three quarters of the rows are repeats. A writer decides this for each chunk of numbers. For strings the planner decides, since fastparquet needs all files to agree.

## What each change gains

24M variants and 3.6M samples from `gen --share 1800000`, by lookup on 4 workers with local files. MB are for one worker. CPU is user time of the whole job, from one run each on a busy machine, so trust only large differences.

| | MB | CPU, s | DuckDB, pyarrow, Polars read a file in, s |
|---|--:|--:|---|
| 0.1.0, Snappy | 392 | 14.8 | 0.79, 0.87, 0.49 |
| 0.1.0, the library's Zstandard | 342 | 23.2 | 1.12, 1.07, 0.88 |
| Change 1 | 345 | 17.0 | 1.09, 1.05, 0.71 |
| **Changes 1 and 2** | **316** | 17.5 | 1.55, 0.99, 0.96 |

So change 1 buys the library's size for a quarter of its extra CPU, and change 2 saves 29 MB more for next to nothing.
**Readers pay for it:** DuckDB and Polars need twice the CPU of a Snappy file, and pyarrow a seventh more. A plain page must be copied out value by value, where a dictionary was read once.
Row groups also became twice as long, since no dictionary of strings ends them early any more. That is a part of change 2's gain.

Other shapes, as MB of the whole output and CPU-seconds:

| | Snappy | The library | Now |
|---|---|---|---|
| The same with `--any-order` | 1,308 in 17.8 | 1,115 in 24.4 | 1,079 in 20.0 |
| The same by shuffle | 1,235 in 20.5 | 1,048 in 27.9 | 1,052 in 21.7 |
| `annotated`, 10M rows | 529 in 9.8 | 428 in 13.6 | 421 in 13.3 |
| `alleles`, 10M rows | 51 in 5.1 | 43 in 5.7 | 42 in 5.8 |

`annotated` gains no CPU, because its long strings repeat words, and the trials rightly send them to the library.

## What went wrong on the way

- **One probe was not enough.** The first version looked only for the same first 8 bytes. That suits `gen`'s strings, but not identifiers such as `lab/3f9c…`, which share a few bytes and are random after that.
  Their length and prefix went out as literals, and diluted the Huffman table: 749 kB where a dictionary took 655. Comparing with the string before cured that, for a dozen more instructions in the kernel. A test on other data than the benchmark's found it.
  Hashes of one length then still lost to the library by half a byte each, which was the offset of that match. The format has a code for "the same offset again", and we now use it.
- **A window over 8 MiB would shut out readers.** As far as we know, the Java decoder of Trino and Athena refuses those; we did not run it. So a page of repeats ends at 7 MiB, and the next starts with no history.
- **Prose must keep its dictionary.** As a plain page it would get either our far matches or the library's near ones, and never both. So the planner tries both coders on its sample of each column.
- **A block of matches can grow.** A match of 4 bytes at a far offset costs over 4. Blocks stand for 64 KiB at most, so that they stay within the format's 128 whatever comes.

## How it is checked

Drawn pages and fuzzed bytes go through the library's decoder and the reference one. The assembly must give the very bytes of its twins in Go, which check their bounds.
`make interop` has DuckDB, pyarrow, pandas, Polars, Spark and fastparquet read such outputs.
