# Reading SQL

A query has to mean what it does in DuckDB, down to the names of its columns, or be refused at its place. The worst outcome is
a query that is accepted and read differently: a parser that does not know `ANTI` takes it for an alias, and runs an inner join.

## A parser of our own

Workers are the same binary as the command, so its size and start-up count, and there is no cgo.

| Parser | Outcome |
|---|---|
| wasilibs/go-pgquery | An earlier trial found that its first parse takes 1.6 s, and that it reads `a ANTI JOIN b` as an inner join. Not tried again |
| AfterShip/clickhouse-sql-parser 0.5.8 | Took seven of our nine probes, `SEMI` and `ANTI` among them, but neither `//` nor `FILTER`. It adds 1.5 MB |
| pingcap/tidb's parser | Its newest version needs Go 1.27, so it was not run. Its dialect is MySQL's |
| rqlite/sql | Could not be fetched, so it was not run |

Ours descends recursively, in about 1,000 lines with its lexer and syntax tree. A library would not have saved all of those, since its larger
tree would have to be walked to refuse the rest. The parser notes each keyword that it tries at a token, so a refusal lists what
could have come there without a message for each rule. DuckDB's 502 keywords are in three lists, and a test tries each in four places.

Lengths and depths are not the only way to grow. An alias, a `WITH` table, `*, *`, `nullif`, `BETWEEN` and `CASE x` each use something twice, so
a hundred steps of any are a short text and an endless tree. Every term therefore knows its size written out, and one budget covers them all.
On a busy machine, the slowest refusal took 1.0 s (stars that double up to a million columns), and the others under 0.1 s. A list of 140,000 numbers is bound in 0.3 s.

## The binder

A column has one number in the whole query, not a position in its input, so a planner can move filters and joins without renumbering.

Names are resolved first, and types come second. Matching typed expressions with the groups would save a pass, but gets types
wrong: with `GROUP BY` the literal 1, `1 + x::TINYINT` is an `INTEGER`, and without it a `TINYINT`. Equal terms get one number as they are
resolved, so 50,000 aggregates take 0.6 s, and not the square of that.

A correlated subquery with groups gets its keys as further groups. One with aggregates and no groups has a row even where nothing matches,
so it becomes a left join whose counts default to zero, and not a semi join.

## What DuckDB does that we did not expect

| Query | DuckDB | We |
|---|---|---|
| `sum(a) + 10 AS a ... HAVING a > 5` | The alias, unless the column `a` is itself a group. In `WHERE` it is the column | Follow |
| `-a AS a ... ORDER BY a` and `ORDER BY a + 0` | Sort in opposite orders | Follow |
| `SELECT *, u.k FROM v FULL JOIN u USING (k) ORDER BY k` | Sorts by `u.k`. We had it sort by the merged column, with the right names and types | Follow |
| `k` in `FROM u, t SEMI JOIN v USING (k)` | Is `t.k`, and not ambiguous | Follow |
| `FULL JOIN ... USING (k) JOIN u USING (k)` | `k` is the `coalesce` of all three, so `u` widens its type | Follow |
| `SELECT a // 10, count(*) ... GROUP BY ALL HAVING a > 0` | Silently groups by `a` too | Refuse |
| `SELECT 0x10` | 0, in a column called `x10` | Refuse |
| `s AS user ... WHERE user = ''` | The session's user | Refuse |
| `DISTINCT a ... ORDER BY b` | Any row's `b` | Refuse |
| `DATE '2024-13-01'`, `1 % 0` | Fails only if a row gets there | Refuse before a worker starts, but not in `CASE` or `coalesce`, or after a constant that decides an `AND` or `OR` |

## Checking it before anything can run it

Names and types would not have shown the wrong order in that table. So test/queries spells each bound tree back as SQL in which every column has a name of its own,
and has DuckDB compare its rows with the query's. A third of the queries are drawn with names that clash. `go test ./queries -seeds 200`, in test/, gave against DuckDB 2.0.1:

| Of 20,000 queries | |
|---|--:|
| The same names, types and rows | 16,178 |
| The same names and types, and the query or its tree fails on the data | 651 |
| Refused by both | 2,686 |
| Refused by us, since a clash of names led outside our SQL | 337 |
| Refused by us for a constant that fails | 126 |
| Refused by DuckDB, for a constant or as ambiguous, as after a semi join with a join on its right | 22 |
| Answered differently | 0 |

DuckDB 2.0.0 is a poor judge. It ignores the alias in `Pos AS pos`, fails on some calls of `greatest`, and gave other rows than 2.0.1 for a `UNION ALL` in parentheses.

## An independent review

It wrote about 150 queries by hand, as users write them and as other dialects do. None was answered differently, and what is outside the SQL was refused at its place.
Reading the check of constants showed one false refusal, now gone: a script's `'' = '' OR day >= ''::DATE`, for a parameter that is not set. We take `a!=-2` and `a%-2` as written, where DuckDB
sees an operator that it lacks.

Queries past a limit were refused within 0.2 s. Some within the limits are slow to bind, since each level looks again at all below it: 300 sums of 900 terms took 5.5 s, and
ten constants under 900 minus signs each took 18 s. That was left.
