# An output file could have more row groups than its footer can number.

**How it showed.** It was found by reading, and shown by writing 32,778 row groups of one row. Small row groups come of partitioning by a column in no order. Who found it was not recorded.

**Cause.** A row group's ordinal has 16 bits, and went negative after 32,767. Only the footer's memory ended a file, and a worker of 8 GiB has room for more than that in a table of under 27 columns. pyarrow, DuckDB and Polars read such a file, but its footer is false.

**Fix.** A file ends at 32,767 row groups, and another begins.

**Test.** `TestAFileEndsBeforeItsRowGroupsRunOutOfNumbers`.

**Cost.** None.
