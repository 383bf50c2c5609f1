# A JSON column was escaped like a BLOB

Used as text, a JSON column had `\x22` for each quote, so `=` and `LIKE` found no row.

**Found by** an independent review of the SQL. The drawn expressions had no JSON column.

**Cause.** JSON and VARCHAR are two types of one kind, so the cast between them took the path that spells any bytes.

**Fix.** That cast passes the text on. We then compared every cast and function on every value of every type with DuckDB, in place of drawing them. That found a relative:
DuckDB casts the value that a document stands for, and we cast its text. So `2.5` became 3 for DuckDB's 2, and `null`, `true` and `"12"` failed the job. `expr/json.go` now casts the value.
Refusing those casts would have been shorter, but a column of plain numbers had been exact.

**Still open.** Beside a VARCHAR in `coalesce` or `CASE`, JSON gives VARCHAR, with DuckDB's values, where DuckDB checks the other and gives JSON. A document that is no string cannot be cast to BLOB: DuckDB writes its numbers anew,
as `100.0` for `1e2`, and our compacted text differed. The test expects these three forms to differ.

**Test.** `TestEveryCastAndFunctionOnEveryValueIsAsInDuckDB` in `test/expressions`.

**Test of what is left.** [json-beside-text-becomes-text.py](../../test/known/testdata/json-beside-text-becomes-text.py) is expected to fail.
