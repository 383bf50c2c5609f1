# A shuffle by a key that was cast was refused

A step that shuffled by a code such as `'250.01'`, and then by its whole part under the same name, failed although it joined nothing.

**Found by** an independent test of the fixes to users' programs. `08eb69c1` was exact.

**Cause.** [The check for keys that round alike](shuffle-separates-keys-that-round-alike.md) takes any two keys of one name in a step for the sides of a join.

**Fix.** It takes an engine that casts text to join such keys. DuckDB does; pyarrow, pandas and Polars raised when we tried. So text counts only if the step's process has loaded DuckDB, which is checked at each shuffle and when the step returns.

| Option | Why not |
|---|---|
| Compare the values | `'250.01'` and 250 are just what a join would match |
| Fail only while the first shuffle's table is still held | A step may copy it into a frame or a database, and join that |
| Drop the check | A join would again lack rows with status 0, which is worse than an error that names the way on |

**What is left.** The same step still fails if it uses DuckDB for something else, until one key is renamed. A join in another process, or by another engine that casts text, is not noticed.

**Cost.** None.

**Tests.** `test_a_step_can_shuffle_by_text_and_then_by_its_whole_part_unless_it_loads_an_engine_that_joins_those`, and `test_gap_a_step_that_has_loaded_duckdb_can_shuffle_by_text_and_then_by_its_whole_part` for what is left.

**Why no rule can do both.** Take a step that loads DuckDB, shuffles by `'250.01'` and by 250, and then runs a query. Whether that joins the two tables or counts each, Lockstep gets the same calls with the same values. So it must refuse both, or let the join lack rows. Only a placement that keeps such keys together would serve both, and [there is none](../shuffle-places-text-by-its-value.md).

**Later.** The program can say which it means, with [`group=`](../keys-that-round-alike.md). The gap's test became `test_a_step_that_has_loaded_duckdb_can_shuffle_by_text_and_then_in_another_group_by_its_whole_part`.
