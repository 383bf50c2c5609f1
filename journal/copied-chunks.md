# Copying chunks that pass through whole

## The problem

A lookup's left join with unique build keys writes every probe row once and in order. We decoded each probe column, and then encoded and
compressed it into nearly the same bytes. A prototype that copied the chunks saved 30% of such a join's CPU. It checked only CRCs, and took over the input's footer.

## What is copied

One rule for the row group, and one for each of its chunks. Whatever fails them is encoded as before.

| A row group must | Why |
|---|---|
| Be all one rank's in one wave, with each row written exactly once, in an output without partitions | The wave's answers show that before a row is read. A filter is no obstacle if all rows pass |
| Have at least half a segment's bytes, which is 0.75 to 3 MiB, and on a slow link a whole one's | It becomes a row group of the output, and in smaller ones the partners' dictionaries pay less |
| Have at most 16 MiB, and less on a small worker | It is held whole |
| Be from Lockstep, pyarrow, DuckDB or Polars | Our reader forgives more than others do. These four are tested with all readers |

| A chunk must | Why |
|---|---|
| Be of a flat column that the file has, with the output's type, nullability and codec | Anything else has other bytes |
| Have plain or dictionary pages of version 1, of at most 4 MiB each | Every reader knows those, and the smallest worker can hold them. Even our own deltas are left out: older ones are too wide for fastparquet |
| Keep to the job's choice for its strings, all dictionary or all plain, and to `--plain-encoding` | [fastparquet](bugs/fastparquet-misreads-the-default-output.md) |
| Be at most 8% larger than our own would be, and 1% on a slow link | A sorted integer of pyarrow's took 243,687 bytes, and ours 597 |

**Only the bodies of pages are taken.** The rows are still decoded and passed to the writer, which counts NULLs and finds the bounds. It makes the pages' headers,
their CRCs, the statistics and the index of pages itself. So damage fails the job just as before, and no question arises about wrong statistics, NaN, sort orders or bloom filters.

**Our own size comes from a trial.** The first 16,384 rows are encoded, or an eighth of them. The result holds for 16 chunks, while their stored bytes a row stay within 5%.
A short trial undervalues a dictionary, so plain pages are not copied if the writer still has one at its end. We did not build a rule by type and encoding, which could not see a codec's level, or
a trial of a whole row group, which would spend one of the four or five that a matcher gets.

**If the partners fill the row group first, the copy is given up.** The rows so far are decoded once more from the held bytes, and encoded. So the writer keeps its limits, and
nobody estimates the partners' size. For that reason a dictionary of long binary values is never copied: encoded without it, they could take any amount of memory.

## What it gains by itself

A left join of `nightly`, 10M x 1.5M rows, on two workers with Snappy. The large table was written again by each writer, with its defaults and Snappy. User CPU-seconds are of three runs in turns on a busy machine, and MB are of the output.

| Writer | Before | After | MB before | After | On a slow link |
|---|---|---|--:|--:|--:|
| `gen` | 6.5, 6.8, 7.0 | 5.6, 5.8, 6.0 | 641.6 | 640.8 | 640.8 |
| Polars 2.2 | 5.8, 6.0, 6.3 | 4.9, 5.3, 5.4 | 641.6 | 665.1 | 641.6, with nothing copied |
| DuckDB 2.0 | 5.7, 5.8, 6.1 | 5.9, 6.4, 6.4 | 646.3 | 649.2 | 646.3, with nothing copied |
| pyarrow 27 | 5.7, 5.9, 6.3 | 5.5, 6.0, 6.1 | 641.0 | 641.0 | 641.0 |

Nearly all of the gain is in one column of strings that never repeat. DuckDB puts that in one page of over 4 MiB, so only cheap columns are copied, and the result is a small loss.
pyarrow's row groups have 47 MB, and nothing is copied. Polars' output grows because its row groups are smaller than ours were, and its strings are 5% larger.

**The goal, 0.75 of tuned DuckDB's CPU, is missed.** `bench/run left` joins 100M rows on 32 workers, and counts the whole machine's CPU. These are three runs in turns on 32 cores that ran
nothing else, though their host had other tenants. With 40M rows on 12 plain processes, on a busy machine, the ratio was 0.73, 0.77 and 0.84. [A profile](cpu-profile.md) points to fresh memory.

| CPU-seconds | Lockstep | Tuned DuckDB, just after | Ratio of medians |
|---|---|---|--:|
| Before | 172, 168, 162 | 137, 202, 144 | 1.17 |
| After | 158, 154, 151 | 147, 173, 146 | 1.04 |

Checking costs about a tenth of what is left. In a profile of 6.1 s, decoding took 0.59 s with the keys' own, gathering 0.13 and the statistics 0.14. Only pages with a CRC could go without, which
pyarrow, DuckDB and Polars do not write by default, and we would have to believe their statistics. So there is one path for all.

## Wrong guesses

- We expected the prototype's 30%. It also spared decoding, and hashing the strings for a dictionary, which they no longer get.
- We first allowed row groups of 64 MiB, for pyarrow's. Nothing of those could be copied, and holding them whole took 5 to 9% more CPU.
- pyarrow 27 writes pages of version 2 by default, so its chunks are copied only if it was told otherwise. With Snappy their levels could be spliced in front
  without compressing again. We left that, since its strings begin with a dictionary and go on without, and so cannot be copied either way.
- Asking each key for its number of partners took 2.4% of the CPU, in cache misses. The index knows whether any key has several.
- The first test of a row that is not written once passed with the check taken out. That row lay in the row group which two ranks shared.

## Tests

`copy_test.go` in `internal/data/parquet` and in `join`. `test/interop/test_copied.py` joins seeded tables from eight settings of three writers, compares the result with DuckDB's, and reads it with five readers, and `test_spark.py` with Spark. `SEEDS` gives it more.

## Deleted

The code is last in 7bd24026. It needed the input's codec to be the output's, and the main job now reads Snappy and writes Zstandard. Where it applied, it saved at most 15% and only for two
of the four writers above, and every operator had to say which columns it passed on unchanged. [Making the one path cheaper](cheap-pages.md) helps all joins.
