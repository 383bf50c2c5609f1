# Identity and scope in the binder

**Problem.** A review found a dozen wrong answers and three panics in the binder, each in a few lines. Two relatives that it then tried showed that mending those lines would leave the kind. So each kind got a rule.

| Rule | Where | What it replaced |
|---|---|---|
| A term's shape is a struct with all that carries meaning. A struct's member is an index, and a subquery is its tokens | `sql/shape.go` | A string that had the lower case of members, lacked a lambda's parameters, and made all subqueries differ |
| Shared rows are known by their syntax node and their purpose | `sql/shape.go` | Offsets in the text, one of them plus one |
| A subquery over a list resolves an outer name with the outer clause's own resolver | `sql/lateral.go` | A second lookup, which knew neither aliases nor aggregates |
| A subquery's rows have one consumer | `semiJoin` | |
| After a grouping, a subquery is rewritten in terms of the groups' expressions | `inTermsOfGroups` | Replacing the numbers of columns |
| A column that cannot be read has a type of its own | `expr.UnreadableType` | The type NULL |

[Order](order-of-a-subquery.md) has its own entry.

## No panic

After binding, `checkTree` requires that each node reads only its inputs' columns, gets none twice, and does not lie below itself. The optimizer checks its conditions and keys after each of its three passes, and the values of columns as it lowers them.
A broken invariant panics, and the front end makes of any panic an error that asks for a report. That fails the job with status 1, since the query is not at fault.

The optimizer's `has` could not serve as the check. It says that a column is made somewhere below a node, even if a grouping hides it.

## Keeping the kinds away

The drawn queries had missed all of this. They seldom have two expressions that are nearly alike, and always have the same spaces.
`TestAnAnswerSurvivesRewritingItsQuery` draws its items from groups of such twins. It requires the same answer without spaces, with an alias written out, with each item alone, and with the table in a subquery, sorted or not.
It has DuckDB run each plan and starts no job, which is what makes it quick.

## DuckDB's own tests

They were run once, and are not in this repository: 2,600 files of version 2.0.1, without its fuzz, crash and security sets. Each query that parses here, and whose tables survive Parquet, was run as a job and compared with DuckDB's answer, in any order.
A loop was run for its first value, and a list of cases for its first five.

| Of 15,501 queries | 493d090c | With these fixes |
|---|---|---|
| Exact | 12,920 | 13,006 |
| Other rows | 62 | 39 |
| Only another name or type of a column | 32 | 6 |
| Refused | 2,410 | 2,373 |
| Failed, most on a `HUGEINT` of 39 digits | 77 | 77 |

Of the 39, 27 depend on the order of unsorted rows or of `DISTINCT` values, and 4 are approximate in DuckDB, both of which the manual lists. The other 8 have a collation that DuckDB does not write to Parquet.
One exact query became a refusal: `typeof` of an opaque column, in a table with no rows.
