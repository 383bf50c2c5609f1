# An inner column hid an outer table's alias

A subquery that used `s.id` of an outer table `s` was refused if its own table had a string column `s`.

**Found.** An independent test found it.

**Cause.** The name was taken for a member of the inner column, whatever that column's type.

**Fix.** A column that has no members gives way to the outer query. The first try also let a struct that lacks the member give way, but DuckDB refuses that.

**Cost.** None that is known; it was not measured.

**Test.** `test_an_inner_column_hides_an_outer_table_only_if_it_has_the_member` in `python/tests/test_sql.py`.
