# Sorting

## The problem

`ORDER BY` gives each row a 64-bit place, and buckets are ranges of places. A sort that spills reads the same places more finely, so they must be
even well below the distance between two samples. A hot key must be spread, and every machine must compute the same places.

## Keys

One encoding serves the sample, the sort, and joins on structs, lists and floats: see `expr/key.go`. A whole number takes only the bytes that it
needs, and its length shares a byte with the mark for NULL. So most keys fit the 8 bytes that the radix sort moves with each row.

## Places between samples

A key that was drawn several times gets a range of its own, over which its rows are spread by a generator with a fixed seed. Other keys are
interpolated. Bytes taken as a number would put decimal digits in 10 of 256 values at each position, so the scale gives its room to the bytes that
the samples have there. It all uses integers, since Go may fuse float operations on arm64.

300,000 rows and 1,000 samples, in 10,000 buckets. The fullest bucket, as a multiple of its share:

| | Numbers of both signs | `Customer#` and digits | Chromosome and position | Half on one key |
|---|---|---|---|---|
| Linear, with outer gaps that thin out | 42 | 7.5 | 36 | 34 |
| Every gap denser near its ends, by its neighbours' width | 27 | 34 | 35 | 35 |
| That with a third of the strength, and only every fourth sample | 27 | 13 | 42 | 23 |
| Linear, every fourth sample (chosen) | 42 | 3.5 | 68 | 51 |

We had expected about 7 everywhere, from chance alone, and first blamed the two outer gaps. But bending the gaps helped some keys as much as it
hurt others, and cost two more divisions a row, so it went. The likely cause is the few gaps that cross an empty stretch, as from one chromosome to the next.
With the chosen rule 99% of those buckets have at most 3.4 times their share, the fullest of 300 has 2.4 to 3.8 times, and the fullest of 8 has 1.14.
The test asks for that, in place of the bound of 25 that we had guessed. A job draws hundreds of samples for each worker's room.

## Long keys

Cutting samples to 128 bytes keeps them small, but then a long hot key, or URLs that begin alike, get one place and can never be divided. So a key
of n times that length is also sampled whole, one time in n, and the whole ones share the weight of their common beginning. With keys of 390
bytes, half of them equal, the fullest of 8 buckets had 1.08 to 1.34 times its share in 12 runs.

## Speed

`BenchmarkOrder`, in ns a row, with a load of 100 to 200 on the 32 cores:

| Placing | Numbers | Digits | Chromosome and position |
|---|---|---|---|
| A binary search for each row, on 8 bytes | 136 | 468 | 321 |
| All searches of a batch in step, on 16 bytes after the common prefix (with bent gaps) | 111 | 143 | 123 |
| Linear gaps, and every fourth sample | 88 | 114 | 102 |

Sorting buckets of 131,000 rows, with the copies in and out, took 117 to 136, 263 to 290 and 154 to 171.
In `sorted.sql` a quarter of the samples were then in fetching strings, one column at a time. A sort now holds its rows in a `RowStore`, where a row's cells
lie together. With the benchmark's three columns that made no clear difference. The whole job went from 1.2 to 0.76 times DuckDB's CPU, in single runs between which other things changed too.
