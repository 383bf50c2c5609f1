# The order of a subquery is carried up as keys

**Problem.** People sort in a `WITH` table and take the best rows outside it. DuckDB keeps that order through filters, windows, unions and the probing side of a join, and its aggregates take rows as they come.
Here only a filter, a projection, an unnest and a limit can be run in an order. The optimizer dropped a sort below anything else. The binder refused two such cases, by a list of nodes of its own. Seven other kinds of query gave other rows with status 0.

## Options

| Option | Why not |
|---|---|
| Refuse wherever a needed sort is dropped | `FROM ranked WHERE gene IN (SELECT ...) LIMIT 3` is plain SQL, and can be answered |
| Number the sorted rows, and sort by that number later | It would keep the order of ties too. But it takes a window over the whole table and then a second sort, where a limit needs only each worker's top rows |
| Have joins and windows keep the order when they run | A shuffle cannot |
| **Carry the keys up, and let whatever needs the order sort by them** | Chosen. Only this one was built |

`orderOf` in `internal/engine/sql/order.go` returns a node's order as keys over its columns, and adds hidden columns to the projections on the way. A limit or the output puts a sort on top if its input is not run in order.
Aggregates, `DISTINCT ON`, windows and a correlated `LIMIT 1` add the keys to their own. The optimizer asks the binder which nodes keep an order, drops the sort that is left below, and never reads a hidden column that nothing needs.

All copies of shared rows must have the same columns, though only one of them may be asked for its order. So a limit and a shared node are asked when they are made.

## What DuckDB does

Tried on 2.0.1 with one thread, over a subquery of 50 sorted rows:

| Above the subquery | DuckDB | Here |
|---|---|---|
| A join with a smaller table, on either side | Keeps the order | Kept |
| A join with a larger table | Has that table's order | Any order is right |
| `OVER ()`, and within each partition of `OVER (PARTITION BY k)` | Keeps it | Kept |
| `DISTINCT` | Order of first appearance | Kept, by `first(key ORDER BY key)` |
| Ties of `arg_max` and `first(x ORDER BY k)` | The first row | Kept |
| `GROUP BY`, `list(DISTINCT x)`, ties of an outer `ORDER BY` | No order that could be relied on | By the values, or none |

## Where it is not worth a sort

`FROM top_ten JOIN calls` would sort all of its output for an order that DuckDB does not give either, and `FROM range(100) JOIN calls LIMIT 5` could no longer stop early.
So the order of a list does not pass an inner join. One that came through a `LIMIT`, a `DISTINCT` or a union passes it only for something that picks rows or values, and so does the order of a join's right side.

## Ties, which the first version forgot

An independent test of the fix found that keys which tie are no order. Each consumer decided the ties by itself, and they disagreed.

| Found | Now |
|---|---|
| The elements of tied rows were interleaved after an `unnest` | A window numbers the tied rows first. It is computed only if something reads the order, and filters pass it |
| `row_number() OVER ()` with `LIMIT 3` did not give 1, 2 and 3 | A window that follows its input adds its row number to the order |
| `last(x)` was `first(x)` among tied rows | It gets the same keys for ties as `first` and `list`, and only then are they reversed |
| `DISTINCT` and `UNION ALL` lost an order that the output is not sorted for, though a limit above needed it | They keep it, and the output alone skips the sort |
| `DISTINCT` over 24 sorted parts had 72 calls of 72 keys each, and took many seconds | Parts share keys that are alike, and one call takes all of them as a struct |

That test also measured what the sorts cost on 6 million rows, in CPU time: 1.6 s became 7.4 s for a large table `UNION ALL` a sorted row, 3.1 s became 9.8 s for `top LEFT JOIN big`, and 0.5 s became 1.6 s for `big LEFT JOIN sorted LIMIT 5`. Those costs remain.
The tests are `TestTheElementsOfTiedRowsStayTogether` and `TestTiedRowsHaveOneOrderForAllThatFollowsIt`.
