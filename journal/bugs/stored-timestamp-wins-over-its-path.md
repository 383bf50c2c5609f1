# A stored timestamp won over a path that had another

A file under `ts=2024-06-01` that stored `ts` as 2020 gave 2020, where DuckDB gives the path's value and a date would have been refused.

**How it showed.** It was a known issue. An independent review pointed out that no time zone explains four years.

**Cause.** Since a path need not have a zone, timestamps were not compared at all. Nor were times, decimals, unsigned integers, or booleans spelled `True`.

**First fix.** A path's text gave the values that it can mean, and the statistics had to allow one of them. For an instant and a text with no zone, that was one for each quarter of an hour from -12 to +14 hours,
so as not to refuse a sound table whose writer spelled local time. A file that was three hours off its path still gave the stored value, and we called that impossible to fix.

**Fix.** A path with no zone is in UTC, and a contradiction is refused. `verify` does the same. We had never looked for the writer that we feared: DuckDB, Polars and pyarrow all put the zone in their paths.
On such a file Spark, DuckDB and Polars give the path's value, and pyarrow raises, so we alone gave the stored one.

**Cost.** A table whose paths spell local time with no zone is refused if the job reads that column. An `@FILE` that declares the columns reads it.

**Test.** `TestAStoredPartitionValueMustBeOneThatItsPathCanMean`.
