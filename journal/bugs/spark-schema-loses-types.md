# Beside an interval or a variant, Spark read a geometry as binary and a time as a number

**How it showed.** An independent tester found that Spark 4.3 read a geometry or geography of the output as `binary`, and a time or a timestamp of nanoseconds as `long`, if another column was an interval, a variant, collated or of a user-defined type. And `time(3)` came back as `time(6)`.

**Cause.** Such a column makes the output state Spark's schema for every column. The others' types were worked out from Parquet's, by a table that lacked Spark's newer types.

**Fix.** A column keeps the newer type that all its files state, as long as it is stored as it was. Otherwise it gets the type that Spark 4.3 gives to its Parquet type, if that version or a later one wrote any of the columns.

**Test.** `TestSparkIsToldTheTypesThatItReadsInTheInput` in `join/internal/table`, and `TestSparksDigitsOfATimeAreKeptOnlyIfAllFilesAgree` in `test/endtoend`. The outputs were also read with Spark 4.3.0.

**Cost.** Spark needs the same settings to read such a column in the output as in the input. Beside columns of an older Spark alone, another writer's time or geometry is still stated in its stored form: a Spark that does not know one type drops the whole schema, and would read the intervals as numbers.

**A regression.** An independent tester found that the first form of this fix kept Spark 4.3 from opening outputs that it had read before: those with another writer's nanoseconds, times or rarer coordinate systems beside an interval or a `void` column. Spark has such types switched off, or does not know the system, and then refuses the whole file. Now a time or nanoseconds are stated only for a column for which some file stated a newer type, and another writer's geometry only in `OGC:CRS84`, `EPSG:3857` or `SRID:0`. And `void` or the digits of a time do not alone make the output state a schema if Spark's reading of another writer's column depends on its version or settings. The test is `TestSparkIsToldNoTypeForAnotherWritersColumnThatItMayRefuse`.

**Open.** Beside an interval, the other columns named here are `long` or `binary` whatever the settings, as they were at first; and where no schema is stated, `time(3)` comes back as `time(6)` and `void` as `boolean`: `TestGapSparkLosesSomeTypesBesideAnotherWritersNanoseconds`.

**Closed.** One rule replaced the three levels of types: the schema is stated whenever a column needs it, `void` and the digits of a time included, and the join is refused if another column has no type that is sure to be right there. Those are times, nanoseconds and half floats that not all files give a Spark type, and variants and geometries that Spark 4.3 is not known to read. To state the true type in place of refusing was no way out: an older Spark drops the schema, and reads the intervals as numbers. Binary is now stated as `binary`, which it is. The cost is that such a join is refused even if Spark will never read its output. `TestAColumnThatSparksSchemaCouldGiveAWrongTypeIsRefused` replaces the expected failure and the test of the regression.
