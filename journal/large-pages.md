# Pages of 100 MB

## The problem

A table that DuckDB wrote as one row group took 3.6 to 4.1 times DuckDB's CPU, and its workers read it 10 to 16 times. DuckDB ends a page only at 100 MB.
Each of 8 workers fetched and expanded whole pages for an eighth of their rows, the keys' twice, and the coordinator did so for its samples.
Over half of the time was the kernel's, on fresh memory. Long keys in ordinary row groups make pages of 24 MB, with the same effect.

## Options

- **Not cutting such a row group.** That saves the most CPU, but one worker then reads the whole table. Not built.
- **A streaming decoder of our own for Snappy.** The format lets a copy reach back any distance, so it would need a way out anyway, and lose the library's assembly. Not built.
- **Cutting Snappy where its encoders do.** Nearly all compress each 64 KiB by itself. Walking the tags finds the cuts, the library expands one block at a
  time, and blocks before the first wanted value of a fixed width are not expanded at all. A block that refers to an earlier one fails to expand, and the
  reader then starts again with whole pages, as it does after any other error in a stream. So only the old code decides that a file is damaged. This won.
  Zstandard, gzip and Brotli stream by themselves.

| CPU-seconds, single runs on a shared machine | Before | After | DuckDB |
|---|--:|--:|--:|
| `one-group`, 12M x 1.2M rows | 14.1, 18.5 | 8.1, 9.6 | 5.2 |
| 656 columns in one row group by Polars, on workers of 2 GiB | 26.1, 28.8 | 13.4 | 6.2 |

The second table's pages are under 1 MB, but together they did not fit, and it was read 21 times over in slabs. Such pages are now streamed too, and a
lookup no longer divides the room for pages among more matchers than it has row groups.

## LZ4

Seed 7108 of `make cliffs` has 316 columns with pages of 2 MB in LZ4. They did not fit together, so the table was read in slabs, and 45% of the time went on expanding pages again.
A page is one block with no cuts, and the library expands only whole blocks. But a match reaches back 64 KiB at most, so a decoder of our own needs only that window, and no way out.
Giving the library whole sequences, with the window as its dictionary, would still have needed ours for long literals and matches. That was not built.

| Three turns, every answer verified | User seconds | System seconds | MiB read |
|---|--:|--:|--:|
| Whole pages | 35.3, 32.5, 34.7 | 29.5, 23.2, 22.0 | 13,160 |
| Streamed | 20.0, 19.9, 20.9 | 8.1, 11.3, 9.5 | 3,470 |

That is still 4.4 times DuckDB's CPU. Eight workers share three row groups, and LZ4 cannot skip, so a quarter of the time goes on rows before a worker's first.

## What is left

Only plain pages of version 1 without a checksum are streamed, which is what DuckDB writes unless told otherwise. Its version 2 encodings and Hadoop's older LZ4 are still expanded whole.
Strings and lists before a worker's first row are still expanded, to be counted.
