# An empty list perhaps had a constant NULL

`list_contains([], NULL)` was NULL for a constant NULL and false for a column, so a filter that was pushed into a union lost rows.

**Found by** an independent review of the functions of SQL.

**Cause.** The kernel was built by the helper that answers NULL at once for a constant NULL operand.

**Fix.** It is built without that shortcut. The only other kernels that are given to that helper by hand are those of regular expressions, which are NULL then.

**Cost.** None.

**Test.** `TestCornersOfFunctions` in `test/queries`.
