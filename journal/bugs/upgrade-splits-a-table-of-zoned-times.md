# An upgrade splits a table of zoned times

An upgrade splits a table of zoned times.

**Found by** an independent review of queries.

**How it shows.** `SELECT k, max(seen) ... GROUP BY k` writes `nights/night=N`, with `seen` in America/New_York. 08eb69c1 wrote right instants with no zone's name; this build writes the name. A job that reads that column of `nights` is then refused: "the Arrow type is plain for ... but a timestamp in America/New_York for ...". With the real builds: old, old, read by old is 0; new, new, new is 0; old, new, new is 2. The script lets DuckDB stand in for the old night. Polars enums as group keys, and max of durations and periods, split a table in the same way. The changelog says to run such queries again, which needs all the old inputs.

**Control.** The zone UTC.

**Cause.** internal/data/table/arrow.go `readArrow` asserts `arrowMeaning`, and pandas.go asserts `pandasZoneTopic`, though a zone or an enum changes no stored value.

**Open.** There was no time to try this fix: Assert only `storedAs`. Where files differ in zone or enum, read UTC or text, as `UNION ALL` already does (derive.go `unitePart`).

**Test.** `test/known/testdata/slow/upgrade-splits-a-table-of-zoned-times.py` is expected to fail.
