# With pyarrow 21, a time of day that a Python step wrote was read back as one in UTC

**How it showed.** Under the oldest pyarrow that the package allowed, DuckDB read `00:00:01` from an output as `00:00:01+00`. Who found it was not recorded.

**Cause.** That version marks every time of day in a Parquet file as adjusted to UTC, and has no option against it. Version 22 does not.

**Fix.** The package, and the code that is packed for Lambda, need pyarrow 22.

**Test.** `test_files_of_different_types_are_committed_if_pyarrow_and_duckdb_get_every_value_back` fails under 21 and passes under 22. CI runs it only under the newest.

**Cost.** pip upgrades an older pyarrow. A Python that `LOCKSTEP_PYTHON` names is not checked, and writes as its pyarrow does.

**Review.** Under 22 all of the package's tests pass but two, which meet faults that pyarrow has without us. Before 25, `to_pylist` misreads a slice of a sparse union, though the shuffle keeps its values. Before 23, `to_pandas` raises for some frames with an unnamed level in their index.

**Closed.** A job whose step imports a pyarrow before 22 is now refused: `test_an_old_pyarrow_is_refused`.
