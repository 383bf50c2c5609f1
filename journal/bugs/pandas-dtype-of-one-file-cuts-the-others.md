# pandas' metadata in the output could cut times to seconds, or leave large integers to be rounded

**How it showed.** pandas wrote one file of a table with `datetime64[s]` and the next with `datetime64[ms]`. From the output, fastparquet read 1.001 s as 1 s if the column had a time zone, and otherwise failed. With `timestamp[s][pyarrow]`, pandas failed with its default engine too. And after a left join, pandas read a categorical's 2^60 + 1 as a float. Who found it was not recorded.

**Cause.** The output has the first file's dtype unless some file has a narrower Parquet type than the table. Parquet has no seconds, so both files have milliseconds. A categorical's dtype was left out, so nothing said that its integers could be NULL.

**Fix.** A time whose Arrow type differs between files does not get any file's dtype. A categorical of integers that may be NULL is listed as `Int64` or its like. pyarrow does not restore such a categorical in any case.

**Test.** `TestPandasIsNotToldOfSecondsIfAnotherFileHasMilliseconds` and `TestACategoricalOfIntegersThatGetsNullsStaysExactInPandas` in `test/endtoend`.

**Cost.** Where the units differ, a `[pyarrow]` dtype becomes pandas' default for the column.

**Review.** Python's own integers, which pandas keeps with the dtype `object`, were still rounded after an outer join. They too are now listed as `Int64`.
See `TestPythonsOwnIntegersThatGetNullsStayExactInPandas`.
