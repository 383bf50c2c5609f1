# JSON in a union with a column of text becomes text

After such a union, a cast to `BLOB` gave other values than in DuckDB, with status 0. So it did after `coalesce`, `CASE`, `least` and `greatest`.

**Found by** an independent test of the second fixes.

**Cause.** JSON [stayed JSON](json-in-a-union-with-a-literal-is-text.md) only beside literals, which the binder can check.

**Fix.** Text that shares a column with JSON becomes JSON, also within lists and structs, and workers check each such value. Like DuckDB, they admit `NaN`, infinities and trailing commas.
Integers and booleans become JSON in a union. A comparison still goes by the text and checks nothing. The rule for a union's literals is gone.

**Rejected on paper.** Keeping `VARCHAR` beside a literal such as `'none'` would let more jobs run, but their type and later casts differ from DuckDB's if no row takes the literal.
JSON with no check would make files whose annotation is false.

**Cost.** Text that is no JSON now fails the job, as in DuckDB. A union of JSON with dates, floats or other types is refused, since DuckDB spells those otherwise as JSON. A cast to `VARCHAR` gives the old result.

**Tests.** `test_text_beside_json_becomes_json` and `test_text_that_becomes_json_must_spell_it` in `python/tests/test_meaning_edges.py`.
