# An output's partition columns changed their types in the next job

A job that read another's partitioned output guessed the partition columns' types from the paths, so the strings `'1'` to `'22'` became numbers and booleans became strings.

**How it showed.** In an independent review, `max(chrom)` of a copy was 22 where the table gave `'9'`, and `pass = 'TRUE'` found no row.

**Cause.** Only the first job's report had the types.

**Fix.** Each file's footer has them, under `lockstep.partitions`, and the reader and `verify` go by that. If files differ, the widest type counts, provided that it holds every path's value. Otherwise the type is guessed as before.

**What else was weighed.** `_SUCCESS` could have had them: see [the decision](../an-output-describes-itself.md).

**Cost.** About 30 bytes a column in each footer. A partition of strings no longer takes an integer key's type in a join, so that join is refused, as it is for the table itself.

**Test.** `TestTheNextJobReadsPartitionsWithTheTypesThatTheyHad`, `TestARecordedTypeYieldsToAValueThatItCannotHold`.
