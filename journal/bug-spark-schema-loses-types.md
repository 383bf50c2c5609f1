# Beside an interval or a variant, Spark read a geometry as binary and a time as a number

**How it showed.** An independent tester found that Spark 4.3 read a geometry or geography of the output as `binary`, and a time or a timestamp of nanoseconds as `long`, if another column was an interval, a variant, collated or of a user-defined type. And `time(3)` came back as `time(6)`.

**Cause.** Such a column makes the output state Spark's schema for every column. The others' types were worked out from Parquet's, by a table that lacked Spark's newer types.

**Fix.** A column keeps the newer type that all its files state, as long as it is stored as it was. Otherwise it gets the type that Spark 4.3 gives to its Parquet type, if that version or a later one wrote any of the columns.

**Test.** `TestSparkIsToldTheTypesThatItReadsInTheInput` in `join/internal/table`, and `TestSparksDigitsOfATimeAreKeptOnlyIfAllFilesAgree` in `test/endtoend`. The outputs were also read with Spark 4.3.0.

**Cost.** Spark needs the same settings to read such a column in the output as in the input. Beside columns of an older Spark alone, another writer's time or geometry is still stated in its stored form: a Spark that does not know one type drops the whole schema, and would read the intervals as numbers.
