# From Python, a column whose name has a line break was taken for two

**How it showed.** An independent review joined on `["a\nb"]` under Python 3.11, in tables that also have `a` and `b`. It got 9 rows for 3, and no error. Without those columns the join was refused.

**Cause.** Before Python 3.13, the CSV writer quotes a line break only if it ends its rows with one, and ours ended them with nothing. Go's reader also drops a carriage return before a line feed, even in quotes.

**Fix.** The row is written with the usual ending, which is then removed, and such a carriage return is doubled.

**Test.** `test_a_name_with_a_line_break_is_one_column` in python/tests.

**Cost.** None. A plain string is still read as the command reads it, so `on="a,b"` is two keys and `on=["a,b"]` is one.
