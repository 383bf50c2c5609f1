# A column's values became NULL if its statistics counted only NULLs and its type differed from the table's

**How it showed.** An independent review read a file with such statistics as a part of a table that had wider integers. All its values came out as NULL, with no error. We knew of no writer that counts so, but [several do](../trusted-statistics.md).

**Cause.** Such a column was taken to be absent, and was not read. That was so for flat columns, and [the fix for nested members](null-member-changes-the-unit.md) extended it to those.

**Fix.** The column is always read. If the table's type holds its own, it is converted like any other. If not, it must really be all NULL, or the job fails and names the file.

**Test.** `TestNoValueIsLostToStatisticsThatCountOnlyNulls` in `internal/parquet`.

**Cost.** The pages of such a column are fetched, though they hold only NULLs.
