# After an outer join, pandas read invented intervals in the rows that had no partner.

**How it showed.** An independent tester found that a padded column of `interval[int64]` came back as `(-9223372036854775808, -9223372036854775808]` where it was NULL. The stored values were right.

**Cause.** The output kept the dtype and the Arrow extension, and pandas has no NULL among intervals of integers.

**Fix.** Where an outer join or another of the table's files can leave such a column NULL, the output has the dtype `interval[float64]`, closed on the same side, and no extension. That is what pandas' own `merge` gives. `verify` takes that dtype in place of the extension.

**Test.** `TestIntervalsOfIntegersAreFloatsToPandasWhereTheyMayBeNull` and `TestIntervalsMayLoseTheirExtensionOnlyToADtypeThatIsClosedAlike`.

**Cost.** pandas rounds bounds above 2^53 in such a column, though the files hold them exactly, and pyarrow shows a plain struct. A table that mixes such an output with files that have the extension is refused if the job reads the column.

**What failed.** Changing the dtype alone: pyarrow prefers the extension.
