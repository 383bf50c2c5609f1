# A column in conflict became NULL in an expression

`'chr' || chrom` was NULL in every row if the table's files disagreed on the type of `chrom`.

**Found.** An independent test of the connectors found it. Decimal arithmetic and `list[column]` did the same.

**Cause.** Such a column has the null type, and is refused when a scan reads it. The binder folded these operations to the literal NULL, so no scan did.

**Fix.** They give the operand itself, which is as NULL and stays in the plan. The first try then took that operand for an element of the list, and panicked.

**Cost.** None that is known; it was not measured.

**Test.** `test_no_expression_hides_a_column_on_which_the_files_disagree` in `python/tests/test_sql.py`.
