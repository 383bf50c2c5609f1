# A filter lost rows of a categorical of numbers that fastparquet wrote

**How it showed.** fastparquet wrote 1, 5, 2, 1 as a categorical with the categories 1, 5, 2, and with `stats=True`. The filter `v = 5` kept no row, with status 0. DuckDB 2.0 loses the row too. Who found it was not recorded.

**Cause.** fastparquet takes a categorical's bounds in the order of its categories, so they were 1 and 2, and the row group was not read.

**Fix.** The bounds of a column that fastparquet wrote with a dictionary are not used to leave row groups out. It gives dictionaries to categoricals alone.

**Test.** `TestTheBoundsOfFastparquetsCategoricalsAreNotTrusted` in `internal/parquet`.

**Cost.** A filter on such a column reads every row group.
