# A filter kept or lost a row with pandas' `NaT` according to its row group, if fastparquet wrote the column as required

**How it showed.** fastparquet wrote 2020, `NaT`, 1990, `NaT` with `has_nulls=False`, two to a row group. The filter `t < TIMESTAMP '2000-01-01'` kept the second `NaT` and not
the first, with status 0, and `verify` called the output wrong. DuckDB 2.0 returns the same two rows. Who found it was not recorded.

**Cause.** In a required column `NaT` is stored as the least integer, which to Parquet is a time like any other. fastparquet leaves it out of the bounds, so the first row group was not read.

**Fix.** The bounds of a required time or timestamp that fastparquet wrote are not used to leave row groups out. Such a `NaT` is then always earlier than any other time.

**Test.** `TestTheBoundsOfFastparquetsRequiredTimesAreNotTrusted` in `internal/parquet`.

**Cost.** A filter on such a column reads every row group. fastparquet's default is an optional column, in which `NaT` is NULL.
