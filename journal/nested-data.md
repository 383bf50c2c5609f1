# A subquery over a row's own list is an expression

**Problem.** None of 34 published statements on nested variant tables was accepted. They unnest genotypes and annotations, and above all they ask things of a row's own list:
`(SELECT count(*) FROM unnest(genotypes) g WHERE g.dp > 10)`.

## The decision

The workers gained one operator, `Unnest`, and three kernels: transform a list by a lambda, filter it by one, and aggregate it. The binder does the rest (`sql/listed.go`).

A query that reads no table is bound as usual, with a stand-in for each value of the outer row. Its tree is then turned into one list for each row:

| Node | Becomes |
|---|---|
| `unnest`, and a second one | The list, and a `flatten` of a transform |
| `WHERE` | `list_filter` |
| An aggregate | The grouping's own accumulator, with a group for each list. So every aggregate works, with `DISTINCT`, `FILTER` and `ORDER BY` |
| `ORDER BY`, `LIMIT`, `DISTINCT` | The aggregate `list`, a slice, `list_distinct` |

The same list, given to `Unnest`, is a lateral subquery in `FROM`. A left join's `ON` is a filter of the list, so the operator has no condition.

The other way is DuckDB's: group the distinct outer values, unnest them, aggregate, and join the results back. That takes any subquery, also one that reads a table.
But its key is the list itself, so each list of genotypes would be hashed and would cross the network twice, to compute what needs no other row. We refuse a table inside such a subquery instead, and say to unnest in `FROM`.

**Lambdas.** While a tree is built, a parameter is a column like any other. Only the finished lambda replaces it, with a number above those of the lambdas within. So no pass of the optimizer had to learn about scopes, and equal lambdas are equal trees.
What a body takes from outside is computed once for each list, and not for each element. Otherwise `[genotypes[i] FOR i IN chosen]` would read the list once for each position.

**Members.** A member of an element is a column of the `Unnest`, as a member of a struct is one of the scan. The rest of the element is never copied.

## What it costs

On 200,000 variants of 100 samples, unnests and subqueries over a row's list take 0.04 to 0.9 of DuckDB 2.0's CPU. Each is one run, with one worker on 3 cores of a busy machine.
Lambdas took 1.0 to 1.5, and take 0.35 to 0.83 since they read only the members that they use. Grouping the pieces of `string_split` takes 2.2.
Of the night's statements, callrate takes 0.52, heterozygosity 0.61, spacing 1.6 and knockouts 3.6.
