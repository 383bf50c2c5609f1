# Spools

A step passes rows to later steps through the store, and spilling divides them into a few hundred parts. Workers may have 128 MiB.
A spool must be as safe as a checkpoint, and the scan should read it as it reads any table.

## The layout

A rank that has 8 MiB for 300 parts makes row groups of about 14 KB before encoding: 75,000 for each GB. These figures are arithmetic, for ten columns.

| Option | What it costs |
|---|---|
| An object for each part | 300 open uploads of at least 5 MiB each, and ranks times parts objects |
| One ordinary Parquet file, with a note of each row group's part | The writer holds some hundred bytes for each chunk until the footer: hundreds of MB. Every step reads all of that footer |
| A small Parquet file for each row group, in one object | A plan has a piece for each |
| **Row groups with no footer, and an index for each part** | About ten bytes for each chunk. A reader fetches only its part's index |

We took the last. A part's extents are shown to the reader side by side, as one file, so fetching ahead and cutting into morsels needed no change.
Eight extents are fetched at once. No other program can read a spool, and none needs to.

A short index travels in reports and plans, which saves a small query two waits for the store at each step. The coordinator keeps longer ones, up to 128 MiB.
If a rank's indexes pass an eighth of its room it begins another object.

Rows of all parts wait in one batch, which is sorted when it is full, and one encoder serves all parts. We first bounded that batch by the size of its rows.
A test in which each of eleven columns in turn has the long values then held 87 MB in a room of 8, since every column kept its largest memory. Its capacity is bounded now.

## The encoding

A million rows of TPC-H's lineitem, in flat batches, on one core of a busy machine. Each cell is nanoseconds a row to write, the same to read, and bytes a row. Times are the best of five.

| Six numbers | No codec | Snappy | Zstandard |
|---|---|---|---|
| Plain | 18, 7, 48.0 | 85, 37, 21.3 | 230, 62, 10.7 |
| Small dictionaries | 32, 7, 27.4 | 76, 22, 14.7 | 144, 31, 10.0 |
| Deltas, and no dictionary for numbers | 35, 23, 10.4 | 31, 15, 10.1 | 65, 24, 10.0 |
| Dictionaries and deltas | 49, 14, 9.5 | **37, 9, 9.1** | 52, 11, 8.8 |

| All 16 columns | No codec | Snappy | Zstandard |
|---|---|---|---|
| Plain | 114, 50, 136.9 | 317, 128, 55.3 | 725, 203, 31.0 |
| Small dictionaries | 144, 30, 61.9 | 272, 72, 36.7 | 600, 95, 26.8 |
| Deltas, and no dictionary for numbers | 128, 39, 47.8 | 205, 65, 30.9 | 431, 110, 27.0 |
| Dictionaries and deltas | 178, 29, 48.8 | **247, 59, 30.4** | 544, 68, 25.7 |

We had guessed that plain pages with Snappy would be the cheap choice. They are slower and larger than deltas. At 625 Mbit/s a byte takes 13 ns each way, so
plain pages with no codec lose far more on the link than they save. Spools use the output's encodings with Snappy, except that strings may drop their dictionary.
The two last rows differ by less than the machine's noise.

On a link that is the limit, the planner now chooses Zstandard for a spool as it does for the output. Rows of hexadecimal text then take two thirds of the bytes, and the main job's 86%.

## Seals

A spool once counted only at its end. So a round had to be small enough to end within a life, and it downloaded, then uploaded, and then waited for new workers.
Now each wave ends an object, which goes up while the next wave is read, and the seal names all objects so far. An object needs no part of 5 MiB, so a life has eight waves or more. The cover needed no change.

A seal gives every part one more row group, and so its reader one more request. So it must follow 20 ms of work for each part, except for the first, which lets a round count something.
Spilling 18 MB for each worker with lives of 10 s took 46 s before, on small row groups, and takes 23 now, with Zstandard. On ten workers of 3 GiB, with one round for each part, a join of 1,500M x 450M rows has 17 rounds where it had 53.

Each seal repeats the names of the objects before it. With 32 waves that is about 90 kB for a rank, by calculation.

## Rows in the order of their owners

This lost, and is in a4d492b1 to df8a7619. A part's rows were written in one section for each future owner, so that each rank would read mostly its own, and send few. It was only a hint: the rows were hashed and routed as ever.

| | Exchanged | Read | Requests | Seconds |
|---|--:|--:|--:|--:|
| 8 workers at 8 Mbit/s, without and with | 76, 22 MB | 421, 507 MB | | 99, 110 |
| 10 workers at 625 Mbit/s, without and with | 30, 20 GB | 183, 215 GB | 163,000, 817,000 | Not comparable: the second had slower machines |

The second pair also differs by the seals and the codec. On 32 workers at 8 Mbit/s, with row groups of 20 kB, a part's sample alone outlasted a life.
Every rank writes a piece for every other, so this is an exchange through the store, with its requests. We suspect that a hot key spoils the rest: shares are even, so one large section shifts all later ones to the wrong ranks.

## Damage

Pages have checksums, but their headers do not. A hash for each range, as `Round.Get` needs, would fix the ranges that can be read.
So a scratch object has a sum in every 4 KiB, which also covers its key and the block's number. That is 0.2% of its bytes. Damage is found below the Parquet
reader, and is never taken for a corrupt input. Nobody reads the object back when it is published.

The plan reads spools too, also those of the round that it is about to save. A loss there repeats that round, and any other goes back to the round that made the object.
An object is named by its key, and the store comes from the context, so plans do not depend on how the output's URL was spelled.

## Left as it is

Spools stay until the job ends, even if no later step reads them. With hundreds of parts on the smallest workers a read is a few KB, so requests limit the speed.
