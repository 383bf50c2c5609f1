# Recutting chunks that many ranks share

## The problem

DuckDB ends a page only at 100 MB. A rank that wants a sixteenth of a table of one row group must fetch each column's page from its start, and the keys' twice.
3M x 450,000 rows in 105 MB, on 16 workers at 16 Mbit/s, took 9.2 times as long as the same rows in small row groups, and 2.3 GB were read. [Streaming such pages](large-pages.md) had saved memory and CPU, but no bytes.

**The floor.** Somebody must fetch a compressed page from its start before anyone knows its last row. Here that is 24 MB, or 12.6 s, and the job itself takes 12. So nothing on the workers does better than about 2.05 times.

## Options

| Option | Verdict |
|---|---|
| Give the row group to one rank | 55 s of downloading. Not built |
| Work out where a Snappy page's blocks of 64 KiB lie, if it does not compress | A guess, and a wrong one gives wrong rows. It does nothing for Zstandard. Not built |
| Find the blocks once, and pass on only their offsets | No upload, so it would reach the floor. But it suits only plain pages in Snappy, and no dictionary or list. Not built |
| The same in the coordinator | It looks instant in the lab, whose submitter has no cap on its link. A laptop has one. Not built |
| One rank holds each column, and serves its rows to the others | No further round. But it needs a server, memory for whole chunks, and a rule for when to stop waiting. Not built |
| **Write each such chunk again in small parts, in a first round** | It suits any codec, encoding and nesting, and changes no position, morsel or seal |

A recut is a run of chunks of about 32 KiB, each with its own dictionary, in a scratch object. A piece of a plan names those of its row groups, and the reader takes a column's pages from them where they have all of its rows.
So deleted rows, conversions and filters work as ever. The file stays the truth: a stretch that is missing because its rank was closed, too slow or short of memory is read as before.

The planner finds row groups that at least two ranks would share. Only if recutting could pay does it read the first headers of the largest chunk of each column, and then it compares the bytes that a rank would waste with the round's time.

## What each step gains

One run each, with every answer equal to DuckDB's. The job on small row groups took 12.3 s, and 13.7 on a busier machine beside the run of 29.4. The first line is from an earlier day.

| | Recutting, s | Job, s | MB read by workers |
|---|--:|--:|--:|
| Before | | 109 | 2,300 |
| One rank for each chunk | 19.2 | 32.6 | 224 |
| With windows of a second, for a quarter | 18.8 | 32.3 | 224 |
| **A few ranks for each chunk** | 15.1 | **29.4** | 348 |
| The same table in Zstandard | 15.1 | 30.0 | 339 |

We had expected 15 s from one rank for each chunk. But a download falls to two thirds of its rate while the same link uploads, and the last part leaves 3 s after it ends.
So the first rank takes about 70% of a page. The next fetches that at the full rate only to skip it, and takes most of the rest. The same rule divides a chunk of many pages.
**That reads a page two or three times, where the simpler way read it once,** and we took the time.

## Row groups that no life can read

A row group of 7.1 MB takes 7 s of a life of 10 s at 8 Mbit/s, and DuckDB makes each column one page. A round that began near its end read all of it for a few rows, so the job failed.
Sealing in the middle of the group would not have been enough: with an upload beside it the download takes all of the life, and a slightly larger group could never be done.
Columns can be read one at a time, so recutting lowers the limit from a row group to a page.

| Change | Why |
|---|---|
| All chunks of a group are recut if reading it takes a third of a life, and the job more than one | Sending its rows on takes as long again |
| A stretch becomes an object for each half second of the link, sent while the next is read | A prefix counts. What is left gets another round, as long as rounds do anything |
| The planner takes a recut group for several | Waves and shares can then end within it. No position changes |
| Parts have 32 KiB, not 128 | Each wave wastes a part of each column, and a wave there has 1 MB |

Recutting 10.9 MB for each worker took 17 s in three rounds. Spilling those rows then took 12.5 s, where it had taken 92.

**A wrong answer that never landed.** Two objects go up at once, so the later can arrive alone. The next round then wrote its rows again, and a reader that went from one recut into the other got some rows of that column twice.
A reading of the design found it. A stretch now counts only up to its first gap, and a reader enters a further recut only at its first row.

## What is left

- A single page that takes most of a life still fails the job. It would need the decoder's state to be saved.
- pyarrow's file of one row group has small pages, and is not recut. It takes 22 s with an index of pages, and 24 without. That was 29 to 33 while each hop from header to header fetched 16 KiB, and not one.
  Each rank still fetches every column's dictionary of 1 MB, and reads through the pages before its own where those are under 64 KiB.
- A local file is never recut. Each rank still expands the start of its pages.
- The coordinator's samples still read the first large pages.
