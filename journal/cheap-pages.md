# Cheaper pages, from the scan to the store

## The problem

With [its own Zstandard frames](zstd-from-known-matches.md) a worker of the main job wrote a fifth less, for as much CPU as before. About two fifths of that CPU went to reading the probe table, gathering its rows and writing pages.

**Method.** 24M variants and 3.6M samples from `gen --share 1800000`, by lookup on 4 workers with local files and `--codec zstd`, on 4 cores of an AMD EPYC whose other cores were busy.
A harness on one thread also reads a million of those variants, gathers the rows that have a partner, and writes them with their partners as dictionary vectors. Its nanoseconds are for each variant.

## What each change gains

Each line is the least of 60 passes, taken in turns. The other cores' load moved single passes by up to a half, so a difference of under 5 ns means little.

| Change, each on top of the last | Read | Gather | Write |
|---|--:|--:|--:|
| Before | 30 | 7 | 189 |
| 1. Partners are not hashed, rows are measured once, and levels are packed eight at a time | 31 | 7 | 144 |
| 2. The library's search is tried only when a column changes, and no page is copied before it is compressed | 30 | 7 | 134 |
| 3. Columns of one width share their matches, and a string's slot is computed outside of the kernel | 31 | 7 | 122 |
| 4. A Snappy decoder that does not branch on an element's kind | 23 | 7 | 128 |
| 5. Huffman codes by AVX-512, where the processor has it | 20 | 6 | 107 |
| 6. AVX2 for NULLs, new entries and the bounds of strings | 19 | 7 | 99 |
| 7. Strings move in steps of 64 bytes | **17** | **5** | **97** |

The output stayed at 52.7 MB throughout. Lambda promises only AVX2, so it may lack change 5.

1. A join numbers its partners in the order of their first use. So an index above all earlier ones is new, which takes no table to see. After 4,096 entries that nearly all differ, the rest are taken to.
   That had held only for numbers without NULLs or any repeat. Strings may be trusted only where no reader sees the entries, which is in pages of matches.
2. A trial that fell on the short last page of a chunk favoured the library, which then got 31 more pages. With trials 512 pages apart that doubled the writer's time, and so it was found. Only whole pages are tried now.
3. The key and two other columns have 8 bytes and no NULL, and so the same sequences. The frame keeps the last two patterns, and compares indexes to find them.
4. In a profile the decoder itself fell from 23 ns to 11.

Three more changes are outside of that table.

| Change | Before | After |
|---|--:|--:|
| Snappy's pages of strings are written from the same matches. Writing with Snappy, the least of 15 passes | 175 ns, 65.1 MB | 126 ns, 64.7 MB |
| The levels of lists are checked eight at a time. Reading 3M rows with lists of structs | 517 and 546 ms | 349 and 376 ms |
| A matcher is taken to do 350 MB a second, for 150, so a flat link gets fewer. Each touches about 100 MB | Not measured by itself | |

## Whole jobs

User CPU-seconds of one run each by lookup, and MB of a worker's output. "After" also has [packed build rows](packed-rows.md) and the changes to keys, which came at the same time. Those below the third line were timed before the changes to Snappy and to lists.

| | Snappy before | After | Zstandard before | After | MB in Zstandard |
|---|--:|--:|--:|--:|---|
| `nightly` | 17.7 | 10.6 | 17.8 | 10.4 | 316.2, 316.2 |
| Its left join, which had [copied chunks](copied-chunks.md) | 20.1 | 11.3 | | | |
| By shuffle | 21.9 | 18.5 | 20.4 | 17.9 | 274.6, 276.7 |
| `annotated`, 6M rows | 7.2 | 4.8 | 8.6 | 6.5 | 66.1, 66.1 |
| `alleles`, 12M rows | 6.9 | 5.0 | 7.3 | 5.4 | 14.4, 14.3 |
| Structs and lists, 3M rows | 4.0 | 3.5 | 4.4 | 3.7 | 53.0, 53.2 |
| 105 columns, 1M rows | 5.7 | 4.8 | 9.2 | 7.7 | 59.8, 60.3 |
| TPC-H's `lineitem` and `orders` at scale 2 | 14.6 | 10.7 | 17.4 | 15.2 | 103.2, 103.5 |

On [the slice](packed-rows.md#the-slice) the workers now take 0.69 of the CPU of 0.1.0, where four workers on a local S3 server took 0.47. Writing pages is still 30 of its 99 s, which is [less strange than it seemed](a-workers-cycles.md).

## Not built, and what did not help

- **Filtering the probe's pages by a mask,** without vectors. It was the plan, as a prototype had done it. But reading and gathering were only a sixth of these nanoseconds, and most of the rest went to the partners.
  With kernels, the three copies of a string that a mask would save take about 11 ns together. The mask would have been a second path through every operator, for flat columns of plain joins alone.
- **Using a page that Snappy has only stored in place.** That copy is about 1 ns.
- **Compressing pages of matches as the rows come.** It would save their entries and indexes, which are cold when the page ends: about 20 ns and 10 MB a matcher, by the profile. But columns could not share their matches, and the choice between matches and a dictionary would come before the evidence.
- **Batches of 2,048 or 4,096 rows,** for 16,384: no change.
- **Prefetching a dictionary's keys, offsets and strings in stages,** and **hashing short strings as two words:** no change on four tables. The time is in the misses of the table itself.
- **Prefetching for a shuffle's regrouped strings:** no change.
- **Handing pages to the upload without a copy.** It is about 1% of a worker's CPU, and net/http copies each byte again whatever we do.

## What is left

- The shuffle has gained least. Its frames of strings go through the library's Zstandard, which is an eighth of its CPU, and regrouping gathers from batches of 32 MB, which is a seventh.
- Prose, and doubles with few digits, rightly go to the library. That is half of the TPC-H join's CPU with Zstandard. The planner knows only of prose that never repeats.
- Strings with a dictionary are hashed for each distinct partner, since their entries must differ. That is up to a fifth of the other shapes' CPU.
