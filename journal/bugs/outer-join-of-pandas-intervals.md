# After an outer join, pandas read invented intervals in the rows that had no partner.

**How it showed.** An independent tester found that a padded column of `interval[int64]` came back as `(-9223372036854775808, -9223372036854775808]` where it was NULL. The stored values were right.

**Cause.** The output kept the dtype and the Arrow extension, and pandas has no NULL among intervals of integers.

**Fix.** Where an outer join or another of the table's files can leave such a column NULL, the output has the dtype `interval[float64]`, closed on the same side, and no extension. That is what pandas' own `merge` gives. `verify` takes that dtype in place of the extension.

**Test.** `TestIntervalsOfIntegersAreFloatsToPandasWhereTheyMayBeNull` and `TestIntervalsMayLoseTheirExtensionOnlyToADtypeThatIsClosedAlike`.

**A regression.** An independent tester found that pandas now rounded bounds above 2^53 even if every row had a partner, and that a table of a left join's and an inner join's outputs was refused. Bounds of 64 bits now become floats only if every file's statistics show them to be within 2^53. The join and `verify` read such an output as if it had the extension. `test_large_intervals_stay_exact` and `test_padded_intervals_go_with_others` in test/interop show both, and `TestPaddedIntervalsAreReadAsIntervalsOfIntegersAgain` the second.

**Still open.** With larger bounds, or no statistics, pandas invents bounds for a NULL as before: `TestGapLargeIntervalsHaveNoNullInPandas`. No dtype of intervals holds both, and the output's metadata is fixed before it is known whether a row lacks a partner.

**Cost.** Small bounds are floats to pandas even if no NULL arises, and pyarrow shows a plain struct. pandas takes the dtype from the first file, so it would round the large bounds of other files that it reads together with such an output.

**What failed.** Changing the dtype alone: pyarrow prefers the extension.

**Closed.** A join is now refused if such a column can be NULL in its output and statistics do not show its bounds to be within 2^53. That includes an outer join in which every row turns out to have a partner, which is not known in time. To refuse all padded intervals of integers would have been shorter, but would stop jobs that are right, and earlier outputs must still be read. `TestLargeIntervalsAreRefusedWhereTheyMayBeNull` and `test_an_outer_join_of_intervals_that_pandas_would_round_or_invent_is_refused` replace the expected failure.
