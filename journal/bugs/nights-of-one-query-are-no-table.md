# The nights of one query are no table

The nights of one query are no table.

**Found by** an independent review of queries.

**How it shows.** One unchanged query writes `nights/night=N` each night, and a later job reads `nights`.
1. `sum(wait)` of a duration in ns is INT64 one night, and DECIMAL(38,0) on a night when a sum passes 292 years (120,000 waits of a day). The later job is refused from then on: "INT64 in one and DECIMAL(38,0) in the other".
2. `GROUP BY k` of a Polars Enum that gains a value: "an enum of a,b ... but an enum of a,b,c". 08eb69c1 wrote group keys as text.

sql.md tells that the sum's type can change, but not that the outputs then cannot be read together.

**Control.** Both sums fit; the same enum on both nights.

**Cause.** internal/engine/optimize/optimize.go `narrowSums` picks the type by the rows. internal/data/table/arrow.go `readArrow` asserts `arrowMeaning`, which includes an enum's values.

**Fixed for enums.** If one file's enum has all of another's values in the same order, the table has the longer one. We first meant to make all differing enums text, as `UNION ALL` does, but a grown enum would then lose an order that every night agrees on.
`test_files_of_an_enum_that_has_grown_are_one_table_in_its_order` shows it.

**Open for sums.** There was no time to try this fix: Give a sum one type whatever the rows (DuckDB's), or note the unit on the wide form and let the two widen.

**Test.** `test/known/testdata/slow/nights-of-one-query-are-no-table.py` is expected to fail.
