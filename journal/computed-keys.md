# Keys that are expressions, structs or lists

## The problem

Hail's tables are keyed by a struct and a list, and catalogues differ in `chr`. Both needed a table to be rewritten before a join. But `--on` is a line of CSV
in which any text names a column, such as `pos+1`, `a.b`, `5'utr` or `f(a`, and all of those had to keep their meaning.

## Options

| | |
|---|---|
| Cut the flag at the commas outside parentheses and quotes | `5'utr,3'utr` would become one key |
| Write the join as a query | It would lose the counts of unmatched rows, and so the guards, and change how plain keys compare |
| **Cut it as before, and let the planner decide** | Chosen. It has the schemas. A piece that names columns is that. Any other begins an expression, and the parser says how many pieces that takes |

CSV would still drop the quotes in `coalesce(a,"b-c",0)`, and cut `coalesce(a` from `-b, 0)` at a line break. Both would then be other valid expressions. So the command leaves a
text uncut if it is a list in SQL with brackets, and CSV would both cut it further and lose something.

A computed key is one more field after the scan, made by the operator that queries use. `expr.JoinKeys` decides for both whether two values can be compared as they are stored.
The first version found the partner's fields by the number that are read, and so was off by the computed ones. The comparison with DuckDB caught that at once.

## What is missing

The coordinator's sample reads only stored keys, so a computed one has no estimate. It [got grids later](bugs/computed-hot-key-is-not-spread.md). A struct is read whole for one member. The verifier shares no code with the engine,
and would need its own evaluator, so it refuses these keys.

## An independent review

It ran 69 joins on odd keys through the command, against DuckDB. `--on "k=k AND j=j"` gave 3,610 rows where the user means 52, with status 0: the whole text was one
expression of both tables, and true of every row. `k<=k` and `k and j` were alike. The last release refused all three. So a key that both tables compute may not be a boolean,
unless it is a column or a member. `(a<b)=(a<b)` says that it is meant.

The rest matched or was refused: NULLs, NaN and -0 in lists, lists of other widths, units and scales, lists of structs, `['a','bc']` against `['ab','c']`, members in another order, and subqueries.
