# A relation lost its first rows after a look at them

After `fetchone()`, a relation of DuckDB 1.4 or 1.5 lacked its first 2,048 rows as a table of a call, or in `r.write` and `r.shuffle`.

**Found by** an independent review of the Python client. Our first fix covered only calls, and a test of the clients found the same in steps.

**Cause.** The relation's Arrow stream goes on with its open result. DuckDB 2, which the tests pin, has no such calls.

**Fix.** `_frames.from_the_start` takes `select("*")`, which begins anew, wherever a relation enters.

**Cost.** None.

**Test.** `test_a_relation_has_all_its_rows_after_a_look_at_the_first`, on DuckDB 1.5.6.
