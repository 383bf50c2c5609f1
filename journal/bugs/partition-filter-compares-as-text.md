# A filter compared a partition column's numbers as text when the other table's key was a string.

**How it showed.** An independent review joined `chrom=1/` to `chrom=22/` with a table of string keys. `chrom BETWEEN '1' AND '5'` kept 18 chromosomes, and `verify` agreed.

**Cause.** The partition column took the other table's type before the filter was compiled, in the join and in `verify`.

**Fix.** Each remembers the column's own type. The filter is checked against that, and turns the values back into it.

**Test.** `TestAFilterSeesAPartitionKeyInItsOwnTablesType`, for integers, dates and booleans.

**Cost.** The plan has one more field, and the join's version is raised.

**Review.** A partition column of `true` and `false` is of strings, so `NOT flag` and `flag = TRUE` came to be refused where it was joined with booleans. They had been right, since DuckDB casts such strings, and they are accepted again.
