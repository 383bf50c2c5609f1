# `verify --rows-only` called another engine's right output wrong if it had a column of geometries

**How it showed.** DuckDB's join of a `GEOMETRY` column, written through Arrow, got status 1: the column was "said to hold geoarrow.wkb, which it does in no input". Who found it was not recorded.

**Cause.** The new check of meanings wanted each Arrow extension of the output in an input's Arrow schema, letter for letter. An engine may make one from a Parquet type, add its own, or spell its metadata anew.

**Fix.** With `--rows-only`, only the meanings that turn a stored number into another value are checked: durations, integers of over 64 bits, and pandas' periods. Without it, all still are.

**Test.** `TestAnotherEngineMayAddAnExtensionThatChangesNoValue`.

**Cost.** `--rows-only` does not compare any other extension.
