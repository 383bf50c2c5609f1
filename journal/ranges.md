# Conditions and ranges in a join

## The problem

A join of positions to exons has one equality, on the chromosome. Testing each row against all partners of its key takes
45,000 tests a row for a million exons. Users get round that with bins of their own, which go wrong where an interval crosses one.

## One form for every range

Each conjunct that compares a value of the row with one of the partner becomes a *bound*: the partner's word is at most the row's.
For the other direction both words are inverted, and for a strict one the row's is lowered by one. A value that fits no word, such as a string,
is replaced by its rank among the partners' values. A prefix would do for order, but names such as `ENSG00000...` share theirs.
A position in an interval on either side, an overlap and a one-sided bound then need no code of their own.

With more than two bounds, each key takes the two that most often order its partners oppositely, as a start and an inverted end do.
The text cannot tell those apart from a threshold of the same type. The choice is by key, since answers and buckets hold different
sets of keys on different ranks, and all must give a row's matches in one order.

## The index

Partners are sorted by the first bound, and a row walks back from the last one that this allows. Only the last option was built.

| To pass over partners that the second bound rules out | A row costs |
|---|---|
| Stop where the running maximum of the ends is too small | n, once one interval spans all |
| A link to the nearest earlier partner with a later end | n, for intervals that lie within each other |
| A tree of maxima | A climb and a descent for each spanning interval |
| **That link, and a jump pointer along such links** | One step as a rule, and log n for each match at worst |

`BenchmarkLookup` in `op/broadcast` has a million intervals on 23 keys. These are ns a row, in three alternating runs on a machine with
two to five times as many busy threads as cores. Binary search, 64 rows at a time, was most of the profile. So each key's range was also cut
into as many equal bins as it has partners. The second column includes the saving for rows of one size in [broadcast.md](broadcast.md), which was not measured apart here.

| | Binary search | With bins before it |
|---|--:|--:|
| Positions in no order | 262, 138, 139 | 115, 115, 112 |
| Sorted | 75, 50, 63 | 34, 32, 32 |
| In no order, and one interval spans each key | 242, 218, 197 | 141, 110, 147 |

The table and its index take about 200 ns a partner to make. The index keeps 36 bytes of each, which is what `plan.Footprint` allows
for a row's part of a hash table. That is nearly unused where keys are few. Further bounds, and the ranks of strings, are not counted.
No index is made unless some key has more than 8 partners; that number was not tuned.

DuckDB's bins in `make queries` are 128 wide. For 19M unsorted calls, the widths 64, 128, 256 and 1,024 took it 8.4, 8.6, 9.1 and 9.5 CPU-seconds.
In another run 256, 4,096, 16,384 and 65,536 took 9.7, 12.2, 17.3 and 31.8. Our guess had been 1,024.

## The rest of the condition

Candidates are tested 4,096 at a time, so memory does not grow with a key's partners. A semi or an anti join tests 1, 2, 4... more partners
of the rows that are still open: a test of one pair at a time would stop sooner, but kernels want vectors.

A bound may fail on a value that another conjunct guards against, as a cast can. An error in the index is therefore never the job's.
Such a bound [allows every pair](sql-review.md), and the whole condition is tested on what the other bounds leave. Partners still come in the
index's order, since a later lookup knows rows by their offsets, and its two readings have different batches.

A shuffle may divide a heavy key's partners among buckets. None of those can tell whether a row has no partner for which the condition
holds, so an outer, semi or anti join that meets such a key fails instead of guessing.
