# pandas could not read a full join's output if one table had its key of durations as a categorical

**How it showed.** Among drawn joins, a full join of plain durations with a categorical of durations ended with status 0. `pandas.read_parquet` then raised
"Expected array of Int64 type, got duration[s] instead". The other readers were right. So it did for an outer join's durations that had been cast from pandas' integers. Who found it was not recorded.

**Cause.** The dtype that pandas notes for a categorical is that of its codes. Where NULLs may come, the output lists such a column as `Int64`, which is right while
pyarrow reads the dictionary as integers. But the output has no dictionary if only one side had one.

**Fix.** Durations that are no dictionary in the output are not listed as integers. pandas then goes by the Arrow type.

**Test.** `TestDurationsAreIntegersToPandasOnlyIfTheyStayADictionary` in `join/internal/table`.

**Cost.** None.
