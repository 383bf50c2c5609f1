# A replaced NULL partition keeps its rows

`replace-partitions` left a Delta file in place if the log spelled its NULL partition as an empty string, so its rows were doubled.

**How it showed.** An independent review of commits to tables found it. A query corrected the rows `WHERE batch IS NULL`, and the table then had the old row and the new.

**Cause.** The removal was left to deltalake's partition filter, which takes only a JSON null.

**Fix.** The filter is first asked which files it takes. Unless that is as many as are to be replaced, they are removed one by one.

**Test.** `test_deltas_null_partition_is_replaced_however_the_log_spells_it`.

**Cost.** A single removal cannot name a deletion vector, so such a partition is refused while it has one.
