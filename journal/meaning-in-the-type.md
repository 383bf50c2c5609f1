# What a column means is part of its type

A query's binder now knows the units, zones, calendars, categories and collations of its values, and spells out what follows from them.

## The problem

Writers say in a footer what Parquet's types cannot. That description, a `table.Column`, travelled beside the plan, and only for a column that went straight
from a scan to the output. An independent review found ten wrong answers with status 0, such as [7,000 s joined with 7 s](bugs/a-query-joins-and-unites-durations-of-different-units.md).

## The options

| Option | Verdict |
|---|---|
| Trace origins through groups and unions in the optimizer | Not tried. It would mend the footers, but no comparison |
| A kind in `expr` for each meaning | Not tried. Every kernel and cast would grow, and extension types are an open set |
| Refuse whatever touches such a column | Not tried. `WHERE wait > 5` and `GROUP BY site` are ordinary queries |
| The binder's type carries the `table.Column`, and a layer over `expr`'s constructors rewrites the operands | Chosen |

Package `meaning` is that layer. A unit becomes a multiplication, a collation `lower`, an order of categories a prefix with the rank, and Spark's old calendar a
conversion. The optimizer and the workers see ordinary expressions. `join` uses the same tests for its plain keys (`table.Alike`, `table.United`) and the binder for the others.

## What went wrong on the way

- The meaning was first an exported field that JSON left out. Plans are also encoded with gob, which then failed every job. It is now unexported.
- The reader adds an empty entry for NULL to a dictionary. Taken for a category, it would have moved a real empty string to the end.

## Choices that could have gone the other way

- DuckDB reads a duration in a file as its integer, so `wait > 5` had DuckDB's answer. It still has: a constant counts the column's units. An average stays a double, since rounding it to a duration would change an exact value.
- DuckDB sorts the categories in a file as text, and those of a pandas frame by their order. We go by the writer's order in both.
- No statistics show how old an INT96 is, so refusing to compute in the old calendar would refuse every timestamp of Spark 2. Such a job runs, and fails at a timestamp before 1900.
- An ordered categorical of pandas still cannot be written, since its order would have to be in every dictionary page. `GROUP BY` and `DISTINCT` of one give its values without the order. Refusing them [broke ordinary queries](bugs/exact-queries-on-meanings-are-now-refused.md).

## The cost

Not measured. Plans of plain columns are the same as before. Ordering by a categorical of pandas reads the start of that column in each row group while the job is planned.
