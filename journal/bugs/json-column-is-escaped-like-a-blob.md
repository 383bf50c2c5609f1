# A JSON column was escaped like a BLOB

Used as text, a JSON column had `\x22` for each quote, so `=` and `LIKE` found no row.

**Found by** an independent review of the SQL. The drawn expressions had no JSON column.

**Cause.** JSON and VARCHAR are two types of one kind, so the cast between them took the path that spells any bytes.

**Fix.** That cast passes the text on. We then compared every cast and function on every value of every type with DuckDB, in place of drawing them. That found a relative:
DuckDB casts the value that a document stands for, and we cast its text. So `2.5` became 3 for DuckDB's 2, and `null`, `true` and `"12"` failed the job. `expr/json.go` now casts the value.
Refusing those casts would have been shorter, but a column of plain numbers had been exact.

**Later.** Any document can now be cast to BLOB, with its numbers and escapes written anew as by DuckDB: `100.0` for `1e2`. Beside a literal that spells JSON, as in `coalesce(j, '{}')`, JSON stays JSON.

Beside a column of text, JSON at first gave VARCHAR. That was [fixed later](json-in-a-union-with-a-column-of-text-is-text.md).

**Test.** `TestEveryCastAndFunctionOnEveryValueIsAsInDuckDB` in `test/expressions`.
