# What a table is

An independent review ran about 250 jobs under faults and found the rounds sound. It then got wrong answers, with
exit status 0, from ordinary tables: files without the usual extension were dropped, partition columns vanished,
Delta's dead files were joined, and Spark read 1000-01-01 back as 1000-01-06. Each came from a guess made by a
file's name, or from not looking. The rule now is that a file or a column is read, reported or refused, and one
package, `join/internal/table`, applies it. [docs/tables.md](../docs/tables.md) has the behaviour.

## Files of different schemas

| Option | Outcome |
|---|---|
| Convert while decoding pages, as was done for nullability | Every decoder would need a second width, and a missing member of a struct has no pages at all |
| Decode in the file's schema, then copy into the table's | A copy of every byte, for files that need none |
| **Decode in the file's schema, into the caller's memory** | Chosen. A column of the same width costs two swaps of a header for each batch. Only widened, missing and constant columns are written again. The page reader lost its one conversion |

Equal files lose nothing that we can measure: 20M by 3M rows on 4 workers took 17.6 to 18.6 s of CPU before and 17.7 to
18.3 after (four runs each, on a busy machine).

A member that a file's struct lacks still needs levels, to tell a NULL struct from a struct with a NULL in it.
They come from a sibling, cut off at the parent's depth.

The null type was not enough for "a column with no values". pandas writes one as doubles and DuckDB as integers, so
the footer's count of NULLs decides.

A shredded variant looks like a struct, and uniting it as one was wrong: `{"af":2}` came out as `{"AF":2}` beside a file
with that name. Comparing names exactly would not be enough, since a file keeps the members that it did not shred among its
untyped bytes, where the format forbids them once they have a column. Shredding again needs a variant codec, so files
that are shredded differently are refused.

## Metadata

Copying a footer's entries cannot work: they describe all of one file's columns, and the output has those of two
tables, renamed and widened. pyarrow ignores an Arrow schema with the wrong number of fields, and Spark reads only the
columns that its own schema names. So each is rebuilt from the output's Parquet types, with what the inputs agree on laid over it.

Arrow's Go library reads the schema, but its bridge to Parquet brings a second Parquet implementation into every
worker. We use the FlatBuffers runtime and 300 lines, and a test holds them to Arrow's library.

Refusing every mix of calendars would refuse most joins of a Spark 2 table with anything else, though the calendars
agree on all recent dates. Statistics settle it. INT96 has none, so there the mix is always refused.

Wrong guesses:

- That a dictionary's index type could be kept. pandas chooses 8 bits for each file's few categories, and pyarrow
  fails with "Integer value 128 not in range" on a row group that mixes files.
- That an Arrow schema which only repeats the Parquet types could be left out. Polars then reads its null type as integers.
- That a list of files could travel as the job's other arguments did. The coordinator got them in one flag, which
  Linux limits to 128 KiB, and then sent them to every worker. Now they come on standard input and stay there.

## Other writers' files

Of 585 files in apache/parquet-testing and DuckDB's data/parquet-testing, 78 were refused and now 45 are. One had a
key with no value, which the library's footer structure forbids, so we decode into a smaller one of our own. The
others record an uncompressed size of zero. Of the 33, DuckDB reads 26, and gets the same rows from our copies; the
other seven have annotations that it refuses, which we pass through. The copies of all files that were read before are
the same to the byte. The 45 are damaged, malformed or encrypted, but for one with an empty group and one with a row over 1 GiB.

## Planning time

The footers of 3,000 files take one request each, and the search for a table format's log runs beside the listing.
Under the model of S3's waits, a job took 3.8, 3.8 and 4.6 s to know its tables before, and 3.6, 4.1 and 4.5 s after,
on a machine so overloaded that only "no slower" can be read from that. A list first asked the store about each
line, which doubled the requests and took 7 s more. Now a directory that 256 lines share is listed once. A list whose files are
spread over many directories still takes two requests a file.
