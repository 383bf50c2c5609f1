# JSON became text in a union with a literal

A JSON column became `VARCHAR` in a `UNION ALL` with a literal that spells JSON, so later casts differed from DuckDB's.

**Found by.** An independent test of the same fix for `coalesce` and `CASE`. `'"12"'` kept its quotes as a `BLOB`, and failed the job as an `INTEGER`.

**Cause.** That fix looks for literals. In a union, a literal is already a column of its part.

**Fix.** Such a column's meaning lists its strings. If all spell JSON, it becomes JSON wherever it meets that.

**Cost.** None.

**Test.** `test_json_stays_json_in_a_union_with_literals_that_spell_it` in `python/tests/test_meaning_edges.py`.
