# An upgrade splits a table of zoned times

An upgrade splits a table of zoned times.

**Found by** an independent review of queries.

**How it shows.** `SELECT k, max(seen) ... GROUP BY k` writes `nights/night=N`, with `seen` in America/New_York. 08eb69c1 wrote right instants with no zone's name; this build writes the name. A job that reads that column of `nights` is then refused: "the Arrow type is plain for ... but a timestamp in America/New_York for ...". With the real builds: old, old, read by old is 0; new, new, new is 0; old, new, new is 2. The script lets DuckDB stand in for the old night. Polars enums as group keys, and max of durations and periods, split a table in the same way. The changelog says to run such queries again, which needs all the old inputs.

**Control.** The zone UTC.

**Cause.** internal/data/table/arrow.go `readArrow` asserts `arrowMeaning`, and pandas.go asserts `pandasZoneTopic`, though a zone or an enum changes no stored value.

**Fix.** Only what changes a stored value must agree. Where files differ in the zone, the instants are in UTC, and an enum beside plain text is text, as in `UNION ALL`. `INT96` is not known to be an instant, so its zones must still agree.
Ordering such text is refused, since the user may expect either order.

**What stays.** 08eb69c1 wrote a grouped duration or period as a bare integer. Nothing tells that from a column that has changed its unit, so it is refused beside a later night. That is an upgrade step.

**Test.** `test_files_that_show_instants_in_different_zones_are_one_table_in_utc` and `test_files_whose_enums_disagree_are_text_with_no_order`.
