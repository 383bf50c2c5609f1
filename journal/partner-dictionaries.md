# Partners are written as dictionaries, and each column's encoding is chosen once

## The problem

A profile of `nightly` had 36% of the workers' CPU in hashing values for the output's dictionaries. A partner with a thousand
matches was copied and hashed a thousand times in each of its columns. And since [fastparquet](bugs/fastparquet-misreads-the-default-output.md) needs a
column's strings to be all dictionary or all plain, even `annotation`, which never repeats, was hashed, paid 1.8 bytes a row for its indexes, and ended row groups at half their size.

The CPU times below are user seconds of 24M x 3.6M rows on 4 workers at 625 Mbit/s, in turns, on a machine with a load of 40 to 300.
Trust only their ratios, and not those under a twentieth. Bytes do not vary.

## What each change gains by itself

| Change | User seconds, before and after | Bytes a row |
|---|---|---|
| Plain strings, decided in the plan | 24.6 to 20.4 | 70.2 to 67.1 |
| A tag in each slot of the hash table, and strings' slots fetched ahead | 20.5, 19.7 to 17.6, 17.5 | |
| Each partner is copied once for a row group (`columnar.Picker`) | 17.6, 17.5 to 16.7, 16.5 | |
| Its slots are fetched ahead, and strings of like lengths are not measured | 18.5, 16.5 to 15.0, 14.6 | |
| Its table is exact, so indexes pass untranslated; and the key goes with the partner | 15.5, 14.4 to 13.9, 12.7 | |
| Numbers are not hashed once 4,096 have all differed | Within the noise. Encoding went from 15% of the profile to 13% | |
| Row groups of 300,000 rows for 150,000 | | 67.1 to 65.6, for 8% more memory |
| Of 450,000 (not taken) | | 64.8, for 35% more memory |
| `--any-order`, with the smaller row groups | | 67.1 to 57.3 |

| All but the larger row groups | User seconds before | After | MB before | After |
|---|---|---|--:|--:|
| `nightly` on workers of 2 GiB | 22.4 | 13.7, 14.1 | 1,517 | 1,450 |
| Its left join | 21.4 | 15.8 | 1,651 | 1,592 |
| Its shuffle | 25.0 | 18.7 | 1,182 | 1,149 |
| Uniform keys, 10M rows | 9.6, 11.2 | 8.0, 8.7 | 784 | 755 |
| `annotated`, 10M rows | 11.0, 9.7 | 9.2, 8.3 | 569 | 554 |
| `alleles`, 10M rows | 3.8, 3.8 | 3.7, 3.7 | 52.9 | 52.9 |

Nine drawn tables of `make cliffs` (seeds 7301 to 7311, once each) kept their sizes within 1%, but for one that shrank by a tenth. Their CPU times were too noisy to judge.

## Which strings are plain

Workers cannot agree while they write, so the planner decides. A flat column of strings is plain if all of these hold:

- At most one in 512 of its values repeats, in the first 4,096 rows of the first and of the last file.
- The footers show no dictionary to have made it smaller. Values that come in turn, as in `row % 5000`, pass the first test and fail this one.
- At most a tenth repeat in a longer look at those two files together, of about 131,072 rows or 4 MiB a column, and 16 MiB in all.
- The join repeats under a tenth of its table's rows. For a lookup's partners that is judged within a row group, by the pilot sample.

A wrong "plain" leaves the repeats to the codec, and a wrong "dictionary" is what every column had before. Numbers need no decision, since a chunk may drop their dictionary.

## The picker

A `Picker` keeps the partners of the open row group as dictionaries that grow, and gives each batch one list of indexes. The writer still looks up each new
string, since pyarrow takes a dictionary's strings to be distinct. While all are new, its dictionary is the picker's, and indexes are copied as they are.
One NULL entry, which a left join's padding is, may be stepped over. After any equal value it translates through a table, as for every other vector.

The other design holds a whole row group's pairs and encodes them column by column. That would keep one hash table in the cache at a time, but it needs
the probe rows of a whole group in memory, which small workers and wide tables lack. The picker streams, is bounded by half a row group's bytes, and
falls back to plain copies where under one row in 16 repeats.

## What failed

- **A small table of recent partners.** With 131,072 slots, a displaced partner got a second entry. That is harmless, but the first such entry put the two dictionaries out of step, so
  the fast path hardly ran. The table now has a slot for each answer where that fits.
- **Numbering without branches** took 37 ns a row, since each row's number waited for the cache miss of the row before. Reading 256 slots ahead halved it.
- **Judging row groups on a small build table.** With 3.6M samples a group of 16 MiB held a whole segment. With the slice's 14.4M it did not, and each segment left a small
  second group, so the slice wrote 378 MB a worker where we expected 369. A large group now has four times its segment's bytes.

## What is left

On a quiet machine of 32 cores, before the larger row groups, three runs each in turn:

| | b816a44 or DuckDB | Now |
|---|---|---|
| The slice on workers of 2 GiB: seconds | 15.7, 12.4, 12.1 | 13.2, 14.6, 13.4 |
| Its workers' CPU-seconds | 204, 130, 125 | 129, 127, 124 |
| Its MB a worker | 320 | 378 |
| `bench/run rivals`: CPU-seconds | 275, 279, 239 | 416, 291, 260 |

With the larger row groups and Snappy, the slice writes 368 MB a worker, and 317 with `--any-order`. That meets the aims for bytes.

The aims of 0.75 of the old time and 0.9 of DuckDB's CPU are both missed. Hashing for dictionaries is now about an eighth of a worker's CPU. The rest is spread thin:
copies and fresh memory 15%, system calls 9%, Snappy on the output 7%, numbering keys 10%, Zstandard between ranks 6%, and decoding 7%.

## An independent review

**Found: strings that come round again were written plain.** A table of 3M rows listed the same 30,000 names of 64 bytes in turn, as daily snapshots do. Its first rows had no repeat,
and DuckDB had given it no dictionary, so the footers showed none. The lookup wrote 212 MB where 767092a9 wrote 64, and the shuffle 197 for 46. With the longer look they write 64 and 46.
Only columns that pass the other two tests get it. At first it fetched again what the first look had just dropped, 7 MB in requests that followed those. A dry run looks twice, and so failed its test of how much it reads: 103 MB of 617. The first look now keeps its row group, and the dry run reads 90. A longer cycle still looks unique,
but the writer ends a row group at 4 MiB of such strings anyway.

**What held.**

- A seeded fuzzer ran 528 joins on directories and 293 on S3, with inputs from three writers, every kind, both plans, filters, partitions, small workers and kills.
  84 of those on S3 lost their command, and were resumed with other memory and another link rate. Hooks showed that chunks of seven physical types were copied, and that copies were abandoned, partners picked and numbers trusted.
  DuckDB, pyarrow (also as dictionaries) and Polars read the expected rows, bit for bit. The order and the flat columns' statistics were true. The runs on S3 also checked the offset indexes, and that a job has one codec.
- fastparquet read flat strings and numbers rightly, but in 71 of the 528 raised a `TypeError` on integers with NULLs. In the cases that we followed up it does so on 767092a9's output too, and on pyarrow's copy of ours.
- Of 240 inputs with one bit flipped, each failed the job or gave the same rows, just as with 767092a9.
- Fifteen shapes of table, on workers of 128 MiB to 8 GiB, showed no new death. Workers of up to 2 GiB peaked at most 21% higher. A shuffle of 300 columns on 8 GiB took 1,034 MiB for 735, and half the user time.

None of these tables was large enough to show the larger row groups at work.
