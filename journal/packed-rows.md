# A build row is packed once

## The problem

On a slow link a build row was compressed three times and expanded twice: to its owner, to the store, and in every answer. Between those it was turned from columns into a row twice, and back twice.
Compressing took 13% of the workers' CPU, nearly all of it Zstandard on one column of short strings. Turning rows took about as much again.

## The rig

`gen --variants 24000000 --samples 3600000 --share 1800000 --sample-files 4`, joined by 4 lab workers with `--plan lookup --codec zstd --link-rate 625mbit`, from local files, on 4 cores of a busy machine.
Each worker has the main job's rows. CPU is the report's `worker_cpu_seconds`, in turns. It moves by a fifth with the neighbours, so shares of a profile are the steadier figure.

## The design

The planner learns a `Code` for each column from the rows that it already reads to see whether a table is sorted. A code is a range of numbers, a list of values, or a few beginnings and an alphabet. Anything else escapes.
A `Layout` packs the coded columns into one value, a record: tags at fixed places, then the tails.

**Packing is a projection.** A packed batch is an ordinary batch with a binary column of records. So scattering, frames, cutting into buckets and saving needed no new code, and a `RowStore` is such a batch.
Columns that no code suits stay columns beside the records, and frames compress them as before. So no table takes more bytes than it did, and there is one path for all types.

| Option | Outcome |
|---|---|
| The prototype's cursor of bits, which every field moves | Not built. It saves about a byte a row, on NULLs and padding, but each column waits for those before it, even if only one is wanted |
| A row with any escape is stored plain | Not built. One drifting column would double every row |
| Owners or makers learn their own codes | Not built. An asker would get rows in a thousand codes, and a second server must give the owner's bytes |
| A symbol table, as in FSST, for all strings | Not built. Random letters take a byte each, where an alphabet takes 6 bits: by calculation 14 bytes for 10 on `nightly` |
| Lists inside the record | Not built. They are gathered as columns with no branch for each row, and compress better there |
| Readers that test bounds | A store instead checks each record as it comes: its tags are valid and its tails fill it exactly. The readers then load freely. `FuzzRecords` attacks that |

A column gets no code if the footers show that row groups hold different ranges of it, since the first rows then say little. `Learn` tries each code on rows that it was not learnt from, and compares the best with a compressed frame.

An answer used to name its key's place in the request. It now gives the step from the last, which takes 2 or 3 bits.

## What it gained

| Four workers | Before | Packed |
|---|--:|--:|
| CPU, s, in two turns | 36.1, 28.5 | 21.5, 21.7 |
| The same on a quieter machine, from a profile | 22.7 | |
| In compressing frames, s | 3.0 | 0.1 |
| Between workers, MB | 297.5 | 293.0 |
| Saved, MB | 133.0 | 134.7 |

A row of `samples` is 28.6 bytes as a record, beside its key.

An unfinished job is resumed only by the build that began it, so no saved bucket of an older format is ever read.

## Keys and partners

`BenchmarkSet` numbers 900,000 keys of 64 bits. Nanoseconds a key, in two turns on a busy machine:

| | A wave of Zipf keys | Adding | Finding | Missing |
|---|--:|--:|--:|--:|
| Loops of loads that nothing waits for | 25, 26 | 31, 40 | 14, 21 | 18, 19 |
| Prefetch instructions, and a short loop for a new word | 16, 17 | 21, 22 | 11, 11 | 10, 12 |
| Three kernels in assembly, of which the first prefetches for the next block | 15, 12 | 20, 18 | 9, 9 | 9, 8 |

The first kernel then got a prefetch of the hash that the second compares. On a busier machine that took a wave from 28, 20 and 19 to 20, 16 and 15.
What is left is memory. `PREFETCHT1` was no better than `T0`, nor blocks of 64 keys than 256.

A `Picker` found a partner's entry with two dependent loads, the second to see whether the first was stale. Entries are now counted over all row groups, so that one load tells: 0.48 s of the rig's profile became 0.15.
A listed column comes as a vector over its list, so the writer hashes a dozen values for a row group, and not one for each partner.

## Memory

The rig on an S3 server, with plain Zipf keys, as the slice has them. Peak resident memory of the fullest worker, in MB:

| | |
|---|--:|
| Before | 910, 969 |
| Packed rows, in room of the size that the first rows show; input buffers are not cleared | 789 to 828 |
| The heap grows by a fifth of what is live between collections, not by half | 684, 686 |

Collecting takes under 1% of the CPU, since the heap has few pointers. Touching fresh memory took up to a fifth, so the smaller heap is no slower.
A file that was read before the plan came stayed in memory for the whole job, 39 MB, since nobody took its first four bytes, and a callback on the job's context referred to it.

A rank fetches at most three morsels or 128 MiB ahead. On a flat link that changes nothing, since the downlink never gets so far: at 400 Mbit/s the rig took 10.5 to 10.8 s without the bound, 10.4 to 10.5 with it, and 560 to 580 MB either way.
It is for a burst or a fast link, which would bring a rank's whole share at once.

## Smaller changes

Seconds of the rig's profile, of about 14 in all, unless it says otherwise.

| Change | Before | After |
|---|--:|--:|
| Letters are read 32 at a time with AVX2. It shuffles and multiplies, since `PDEP` is slow on older AMD processors | 0.21 to 0.25 | 0.06 to 0.09 |
| A record is prefetched 24 bytes beyond its end, where whole vectors are loaded (`BenchmarkRecords`, ns a row) | 92, 92, 100 | 65, 75, 65 |
| A wave turns its keys' numbers into rows while the groups are in the cache | 0.32 | 0.06 |
| A table's rows that are in the order of their keys need no load. That path existed, but the two extra groups for NULL and padding had kept every table off it | 0.17 | under 0.05 |
| Keys with no grid are routed by one multiplication, and flags are walked by their set bits | 0.35 | 0.22 |
| Letters are written without a branch on their number | 0.25 | 0.27: no gain seen |

## One key table for a round: not built

The study's prototype keeps every key and answer of a round. A wave here keeps only the one before it.
For the main job's keys in twelve waves, a table for the round would spare about 320,000 of 3.1 million questions, by calculation: 11.5 MB, or 2.4% of a worker's uplink.
It would hold 130 MB more, and every row would look in a table that no cache holds. Keeping only the keys that have come twice would spare a third as much. Memory was the goal that was further off.

Smaller waves, whose tables fit a cache, were tried on one machine: at most 500,000, 200,000 or 80,000 keys. `nightly` did not change, and a join in which few rows match took 10 to 12 s for 7, since its keys were asked for again.

## The slice

`bench/run slice:burst,flat` with `--profile`, three turns on 32 cores of a noisy host, every answer verified. The later build has the work on [pages](cheap-pages.md) and on dealing too.

| | 0.1.0, flat | Now, flat | 0.1.0, burst | Now, burst |
|---|--:|--:|--:|--:|
| Workers' CPU, s | 146, 130, 144 | 100, 99, 96 | 198, 127, 138 | 89, 94, 89 |
| Peak memory, MB | 1,231, 1,159, 1,230 | 707, 715, 691 | 1,212, 1,257, 1,255 | 950, 955, 923 |
| The job, s | 14.0, 11.5, 14.1 | 10.8, 10.4, 10.8 | 12.8, 10.8, 12.5 | 9.3, 11.2, 9.9 |

That is 0.69 of the CPU, where the goal was 0.6, and 700 MB for 600. Of the 99 s, writing pages takes about 30, reading them 6, system calls 9, numbering and finding keys 7, picking partners 5, answering 4,
a wave's other passes over its keys 5, packing 3 and collecting garbage 3. What to try next:

- `index.guess` waits 16 ns a key for memory. A wave's table is also resized, since the plan's estimate of its keys is low: the wave before could say.
- `Keys.Marshal` and the match flags load at random with no prefetch, 1.2 s together.
- A listed column takes two gathers for each output row, 2 s. One array of all small indexes would take one.
- With the burst, waves of 64 MiB make every buffer larger. A maker also keeps its 25 MB of pieces after their owners have saved them.
- Bytes: a record's length travels although its tags imply it, 2 MB a worker, and sorted keys would need 47 bits for 54, 2.5 MB.

## Other shapes

CPU over DuckDB's, with 4 workers on 4 busy cores and Snappy. The first column is before this work and that on [pages](cheap-pages.md), and the second after both.

| | Before | After |
|---|--:|--:|
| `nightly`, 24M x 3.6M | 1.00, 0.92 | 0.55, 0.55 |
| As a left join | 0.98 | 0.57 |
| As a full join | 0.99 | 0.70 |
| By shuffle | 1.10 | 0.67 |
| `alleles`, 16M x 2.4M | 0.75 | 0.61 |

`make cliffs` at a scale of 0.6, with one turn on 8 workers, had a median of 1.5 over 26 tables. A third to a half of our time there is the kernel's, for fresh memory. The worst:

| Table | Ratio | Cause |
|---|--:|---|
| 13 | 3.5 | Wide build rows with long keys. A build byte is in fresh memory four times: the maker's cache, the piece that waits to be saved, the table, and the store's file |
| `few-match` | 3.4 | Every distinct key is numbered and asked for. A filter from the owners would save only about 15%, by the profile, unless it also spared the numbering. The checks of told keys rely on that |
| 12 | 3.1 | One build row of 75 kB made every chunk six rows long: the bound by the widest row fitted, so nothing was measured and the chunk never grew. Fixed, which took a third off its time in user mode |
| 6, `one-group`, 4 | 2.6, 2.3, 1.9 | Fewer row groups than workers, so each expands pages or dictionaries that another does too |
| `long-keys` | 2.1 | Keys of 190 bytes are copied into two tables and a request |
