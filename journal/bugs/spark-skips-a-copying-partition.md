# Spark skipped a partition whose value ends in `._COPYING_`.

**How it showed.** An independent review noted it.

**Cause.** Spark takes any name with that ending for an unfinished copy.

**Fix.** The last character is escaped: `a._COPYING%5F`.

**Test.** `TestAPartitionIsNotNamedSoThatReadersTakeItForSomethingElse`, and `make interop` has Spark read it. Forty other odd values, such as `_a`, `..`, `_SUCCESS`, `a.crc` and `a_$folder$`, were read back rightly by Spark, DuckDB, pyarrow, pandas and Polars.

**Cost.** That directory has another name than before.
