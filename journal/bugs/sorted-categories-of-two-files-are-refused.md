# Sorted categories of two files were refused

`max(grade)` was refused if one file had the categories A < B and another B < C.

**Found by.** An independent test of the fixes to [column meanings](../meaning-in-the-type.md).

**Cause.** All files had to have one list. It was never released.

**Fix.** Lists that are all in the order of their text are merged, in a union too. Others must still be equal, since their merged order need not be unique.

**Cost.** None.

**Test.** `test_sorted_categories_of_several_files_have_the_order_of_their_text` in `python/tests/test_meaning_edges.py`.
