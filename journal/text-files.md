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

## Libraries

| Job | Done by | Why |
|---|---|---|
| Inflating, gzip headers, a bgzip block's checksum | klauspost/compress | It has checkpoints at the ends of deflate blocks, which a bookmark needs |
| Finding a bgzip block from any offset | 20 lines of ours | A reader of bgzip wants a block's exact offset, from an index that a file need not have |
| JSON's tokens, strings and numbers | parquet-go/jsonlite, which we had already | Its tokenizer allocates nothing, and lets `NaN` through, which Python writes and DuckDB reads. We walk the tokens into columns |
| Doubles of over 15 digits, or with an exponent | `strconv` | |
| Cutting CSV into rows and cells | Ours | See below |

`encoding/csv` cannot begin in the middle of a file, copies every cell whether or not it is wanted, turns CRLF within quotes into LF, and knows one quote and no backslash.
It took 1.75 to 1.92 s of CPU only to split 490 MB into cells. Our whole job on that file, with every column converted and aggregated, took 2.4 s, and DuckDB's 2.7.
It is the oracle of a fuzz test, which wants the same cells for whatever it reads.

**Our own inflater lost.** Commit 26fcd013 has one that decodes from buffer to buffer, with a kernel in assembly, in about 550 lines. CPU seconds, single runs on a busy machine, each with about 0.35 s for starting the job:

| File | klauspost/compress | Ours | bcftools, with libdeflate |
|---|--:|--:|--:|
| Five fields of a VCF with `GT:AD:DP:GQ:PL`, 494 MB in 140 MB of bgzip | 2.6 | 1.6 | 0.9 |
| The same with only `GT`, 244 MB in 12 MB | 0.66 | 0.64 | 0.27 |

It was as fast as libdeflate, and passed its tests at once. It went because a decoder of untrusted bytes in assembly is a thing to keep for ever, and this project prefers a library for that.

**The library then caught up.** klauspost/compress 1.21 inflates in assembly. That upgrade alone took five fields of a bgzip VCF from 2.3 and 2.7 times bcftools' CPU to 1.05 and 1.10, in single runs.
It also broke our plain gzip, and no test noticed: we had counted on the decoder holding at most 32 KiB at a block's end, and it now holds 64. A file whose first block had between 32 and 64 KiB of text was called damaged once it was cut there.
We found that by reading the comment that stated the assumption. A block now ends when its text has all been counted (`TestABlockOfGzipMayEndWithAnyLengthOfTextUnread`).

## Plain gzip

It can only be read from its start, so a plan cuts no such file between ranks, or between the morsels of a fill. The first version did the latter, and three morsels that were made at once inflated the file twice over: 8.6 s of CPU, against 4.3 with bgzip.

Rounds and waves do cut it. A reader leaves a *bookmark* at both ends of its range: the bit at which a deflate block begins, the 32 KiB before, and the checksum so far.

| Where the next worker finds one | Verdict |
|---|---|
| Nowhere | Each new worker inflates all that is done. A file that takes more than a life to download never ends |
| The coordinator makes an index first | It downloads the whole file before any work begins, perhaps to a laptop |
| In a round's result, and then in the plan | It grows the log by 32 KiB for each rank, and a worker that dies while it skips leaves nothing |
| **In the store, under a name, about once a second** | No log knows of them, so even skipping makes progress. Each has a checksum, and one that is lost costs time |

80 MB at 20 Mbit/s need 32 s. With lives of 12 s the job took 50 s, in 8 rounds.

## VCF

The first parser took value after value, through the general code for nested columns. Finding all of a record's values with one pass of AVX2, and then filling one member at a time,
took 20 million genotypes of five keys from 5.7 s of CPU to 3.3, Parquet output included. Counts of up to eight digits are converted with no branch on their length.

A query that wants no genotype drops them where rows are found. Before that, a segment of 8 MB had 330 records, and so had a row group of the output.

Of the 83 valid files in the specification's tests, 79 are read whole. The other four have keys that no header declares. htslib takes those for strings; we cannot add a member after the plan, and do not want a key's fate to depend on whether the sample met it.
Only the specification's own keys and `DS`, which 29 of those files use undeclared, are taken from the sample. Escapes such as `%3B` stay, as in htslib.

## Files as people save them

Of 74 variants of one CSV, three kinds needed work. Lines of spaces are now skipped, and a header of two rows asks for `skip`. The third has no right answer:
`,,,` is a spreadsheet's empty row, and also how DuckDB writes a row of NULLs. It is taken for data if every column has a NULL in some other sampled row, and otherwise the job asks.
[Comparing whole readings](comparing-readings-of-text.md) came later.
A row of totals or of units is read as data, as DuckDB does. So is `1.250` with a point for thousands.

## Against the goals

[The figures](../docs/benchmarks.md#text) meet the goal for CSV, 1.5 times DuckDB's CPU, and that for a VCF's genotypes, which is bcftools'. Two goals are missed.

- **A VCF's sites take 1.2 to 1.5 times bcftools' CPU in bgzip, and 1.5 to 1.8 times in a plain file.** The gap is what any job takes to start, about 0.35 s: eight processes, of which six are the lab and its services.
  Its profile is flat. Hashing the source, compiling regular expressions and TLS have 7% each, and the rest is page faults and system calls. Of the work itself, 62% is the library's kernel in bgzip, and in a plain file half is the kernel's copy, which bcftools pays too.
- **Eight workers are 7.0 times as fast as one, not 8.** An eighth of the one's time is 4.5 s. The rest is starting, planning, and for a CSV about 1 MB that each worker reads beyond its range.
  At first a file with no ETag was checked by reading 64 KiB of it again after every 256 KiB, which made the download a quarter larger.

Still to do:

- Text is parsed twice in a lookup, once for the keys, though it is downloaded once.
- Morsels do not report their rows. A join counts them by their outcomes, with nothing to add those up against, and a query's summary estimates them.
- A tabix index is not used, so a filter on a region reads the whole file.
- Each sample's name is spelled out in every record. A repeated leaf cannot be a dictionary vector, and encoding those names is a quarter of the time to write genotypes.
- A late value that does not fit fails the job. The step could begin again with a wider type, but the query would have to be bound again.
