# Comparing whole readings of text

**Problem.** The reader of CSV chose a line end, a quote, a delimiter, a preamble and a header in turn, and forgot each rival. A review showed files that lost a row, or became one column, with status 0.

## Options

| Option | Verdict |
|---|---|
| A patch for each finding | Each would move the tie to another file |
| Follow DuckDB exactly | It misreads several of them too, such as one column of `A\|G` |
| Refuse whatever has a title, a comment or an unusual delimiter | Simple, but most files that people save have one |
| **Give each delimiter a whole reading, with its flaws and doubts, and compare those** | Chosen |

A `trial` has a syntax, its rows, the lines that it drops, and a doubt if one of those might be the header. `chooseReading` takes the sound trial that drops the fewest.
A flawed trial that drops fewer beats it, and any trial of several columns beats one column. The error is then that flaw or doubt, with the option that settles it.

The evidence for a header is one function, `likeness`: does a row fit the types below it? `X`, `NA` and the like prove nothing.

We hoped for less code, and got more: about 900 lines for 330. The choice among readings is short. But old code guessed where this must know when to ask, and the files of a table are now compared.

## What the drawn test found

`TestADrawnFileWithOneFlawGivesItsTableOrARefusal` saves drawn tables in drawn dialects. The first version passed every reported case, and still misread 935 of 20,000 draws.

- Comments with several words were not counted as dropped, so a false delimiter won by dropping the header.
- A sound reading always beat a flawed one, though it took the true header for a title.
- `T` made a column of bases boolean, and so "proved" a header.
- `'` won over a `"` that was cut, since it gave one row more.
- A title above three columns was trusted in a file named `.csv`. One column of `A,B,C` looks the same.

Then none was misread. Two kinds are not drawn, since nothing could decide them: a header of one column that is `#` and several words, and a title above one column. Of the files with no flaw, 5% are refused. The draws favour values that have a delimiter.

## Files that were read before

We read 2,682 files of the tests of bcftools, hts-specs, bedtools and DuckDB before and after. None came from a set of fuzzed or hostile files.

| Files | Are now |
|--:|---|
| 2,195 | The same |
| 391 | Refused, as before. Many are meant to be invalid |
| 16 | Read, and were refused |
| 8 | Read differently: ids with underscores, single quotes, maps, and keys with no value |
| 28 | Refused for a last line with no end, until `lastline=whole` is given |
| 44 | Refused for a doubt or a flaw. Most had lost their first row, or were one column. In about five the old guess was right, and an option is now needed |

Of 246 variants of five small files, as people and spreadsheets save them, 240 give what they did. Two BED files lack their last line end, and four files of JSON have dates with no dashes, which are now text as in DuckDB.

## Cost

CPU seconds on the jobs of `bench/text.py`, with 493d090c in the rival's place. They are medians of three turns, with the range, on three cores of a very busy machine.

| Job | Now | Before |
|---|--:|--:|
| CSV, plain | 6.8 (6.7-7.0) | 5.9 (5.7-7.5) |
| The same again, seven turns | 6.8 (6.6-7.3) | 6.9 (6.6-7.7) |
| CSV, bgzip | 9.5 (8.9-9.6) | 9.8 (8.6-10.0) |
| CSV, gzip | 8.0 (7.0-8.8) | 7.6 (6.4-8.5) |
| VCF with `GT`, plain, sites | 0.92 (0.87-1.04) | 0.87 (0.79-0.93) |
| Its genotypes | 12.6 (12.5-12.9) | 12.4 (12.3-13.5) |
| VCF with five keys, plain, genotypes | 13.4 (11.0-13.9) | 10.7 (10.5-12.5) |
| The same in bgzip | 12.9 (12.7-13.2) | 12.7 (12.4-13.6) |
| `DESCRIBE` of 2,000 small files, seven turns | 4.6 (4.2-4.8) | 4.4 (3.8-4.9) |
| **`LIMIT 5` of that CSV in plain gzip** | **7.6 (6.8-7.8)** | **0.54 (0.52-0.55)** |

The other four jobs on VCFs took 0.94 to 1.03 times as long. In a profile of a scan, the search for zeros has 2.5%. The limit is the one large cost: [it must reach the checksum](bugs/limit-gives-changed-values-of-a-damaged-gzip.md).
The small files first took 1.55 times as long, since every header was judged by the types of all rows. A header with no number in it now is not.
