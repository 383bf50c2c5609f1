# One entry for each function, aggregate and kind of node

**Problem.** A function was spread over five files, and each had a default for the names that it did not know. `split_part` was named in `call.go`, `strings.go`, `chunks.go`, `failing.go` and `meaning/compute.go`.
A kernel was chosen by the type of the first operand, and the last case of the switch was `round`. As a trial, `sqrt` and `gcd` were given signatures and nothing else: `sqrt(16.4)` gave 16 and `gcd(12, 8)` gave 1, with no error.
The optimizer applied every aggregate but `avg` and `count` to its own partial results, which is wrong for a median or a variance.

**Decision.** Each operation is one entry (`expr/function.go`, `expr/aggregate.go`), and `define` panics at start-up for one that leaves something unsaid.

| An entry says | Who used to guess it |
|---|---|
| Its signatures, each with its own kernel | `operationOf`, by the first operand's type |
| Whether it may fail | `ownStepMayFail` |
| Which NULLs make it NULL | The optimizer's `isNullWith`, from a list that lacked `replace`, `split_part` and concatenation |
| How large its strings are | `reserving` |
| What it does with a meaning | `meaning.Call`, whose default was to compute |
| Of an aggregate: its rollup, if any, and how much of a group it keeps | `distinct.go`, `early.go`, `lower.go` |

The kernel belongs to the signature, and not to the function. That is what makes a missing kernel impossible: there is no type left to dispatch on.
A function that is only another spelling, such as `nullif`, expands through a `Builder`. Package `meaning` passes its own, so the expansion is written once and not twice.

**Not chosen.**
- An interface with a type for each function, as DataFusion has. The compiler would then check completeness, but 100 functions would take 700 methods. A table and a check at start-up take a few lines each.
- A kernel for each row (`func(x, y float64) float64`) in the entry. The call through a pointer costs more than an addition, so the entries of the cheap operations have whole loops.
- Treatments of meanings as functions in the entry. `expr` would have to import `meaning`. They are named constants, and `meaning` refuses one that it does not know.

**Nodes.** `optimize/traits.go` and `flow/traits.go` say for each kind of node which rows it needs together: each by itself, those with equal keys, or all. Which filters may pass follows from that, so it is not declared apart:
a filter passes if it reads only the keys. Before, sorts and groups were told apart in nine files of each package.

**The test** (`TestEveryEntryIsAsInDuckDBOnEdgeValues`) tries each entry on every pair of edge values of each type, and fails for an entry that has no calls. It compares values, types, errors and the column's name with DuckDB's.
It also tests what the optimizer is told: that an entry which cannot fail does not, which NULLs make it NULL, and that an aggregate gives the same bits for its rows in another order.

**What is still missing.** Of the 23 statements of Verily's variant QC, translated by sqlglot, DuckDB refuses 12 on our table, as we do. We accept the other 11, since `typeof` and `octet_length` were added. Six of those were run, and gave DuckDB's rows in 0.05 to 0.2 of its CPU time.
Of 140 other calls that people may type, these are the likeliest to be missed: `list_zip`, `list_select`, `mode`, `mad`, `product`, `bit_or`, the other `regr_` aggregates, `arg_max` with a count, JSON paths, `time_bucket`, and `PIVOT`, `COLUMNS`, `ASOF` and `SAMPLE`.
