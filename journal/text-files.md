# Text files as tables

**Problem.** A lab's data arrive as text, often gzipped. Converting 8 million rows on one machine took 10 s, and joining them 2.6 s.
The engine assumed a footer everywhere: about 40 estimates take a range of rows for granted, and four samplers jump to any row.

## How many positions a file has

| Option | Verdict |
|---|---|
| Parse into a spool first | Every byte is written and read once more |
| One position for each stored byte, as first agreed in [morsels](morsels.md) | Every estimate needs a factor. One that is missed errs 50 times for a CSV and 5,000 times for a VCF: a wave reserves 4 bytes for each position, for example |
| **As many positions as estimated rows, spread evenly over the stored bytes** | No estimate changes. Two exact uses had to go: the check that outcomes add up to the table's rows, and taking `LIMIT` rows off the front by counting |

The number follows from the pinned bytes and the table's options alone, so every coordinator gets the same. It can be far off, since it goes by the first rows.
That costs what a filter or a fan-out that was misjudged costs, and the same mechanisms answer it. A test has first rows 200 times too long and too short, on workers of 256 MiB.
`LIMIT` goes by the rows that the sample has really seen.

## Where a range begins

A row belongs to the range that stores the line end before it. So a reader never looks backwards, which in bgzip it could not.

Within quotes a line end ends no row, and a reader in the middle of a file does not know whether it is within quotes.

| Option | Verdict |
|---|---|
| Read a file with quotes on one worker | R and spreadsheets quote everything. And a sample cannot show that there is no quote further on |
| Guess, report both edges, and have the planner compare them | A wrong guess fails a valid file, or needs a new kind of replanning. Broadcasts and `r.read` have no such reports |
| **Read on both ways; if both stay valid, go through the file from its start** | Always right for a valid file. It needs a limit on a quoted value, which is DuckDB's on a line, 2 MiB, and reads that far at each cut of a file with no quotes |

In a file that is not valid, the true way can fail and the false one pass. So the reader of each range also works out where the next will begin, by the same function, and fails if its own last row ends elsewhere.
The first range is right, so by induction all are, given that the schedule covers each position once. Nothing is reported.

## One goroutine cuts, many parse

A scan unpacks and finds the rows on one goroutine, and hands out chunks of whole rows as segments. So a segment knows its rows, as one of Parquet does, and nothing above `op/scan` changed.
It also lets a plain gzip file be parsed on all of a worker's cores. Blocks of bgzip are inflated side by side.

## Types

DuckDB 2.0 turns a late `1.5` in a column of integers into 2, keeps the quotes of a late quoted value, and reads a file with one short row as a single column. We follow its types and none of these.
The commonest late value in a lab is the chromosome `X` after 22 numbers, so the sample also takes eight windows up to the file's end. A window is first read without proof that it begins outside quotes, and again with it only if it would change a type.

Options follow the table's name, as a URL's fragment does. Flags would have been needed for each table of `join`, `sql`, Go, Python and a program's comment, and would have had to join the job's identity. The name is in all of those already.
