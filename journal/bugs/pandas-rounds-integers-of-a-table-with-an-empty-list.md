# pandas rounds a join's large integers in lists if their file has an empty list

pandas read 2^60 + 1 as 2^60 from a list of a join's output, if that value's file had an empty list and another file a NULL in one.

**Found by.** It was left by [the fix for nested integers](pandas-rounds-nested-integers-of-a-join.md).

**How it showed.** The job ended with status 0. pandas reads the first file exactly, and the output holds the right values.

**Cause.** A footer counts an empty list as a NULL. So that file is taken to be rounded already, and is not guarded.

**Fix.** A footer's histogram of definition levels tells a NULL element from a list that is empty or NULL, and now decides. The cost was not measured.

**Second fix.** Older writers leave no histogram, so their pages are read while the job is planned. To guard all such files unread would fail jobs whose input pandas rounds already.

**Cost.** Only for a list of large integers in the output, from such files of pandas: each is read up to its first NULL element, until one has none.

**Test.** `test_a_list_with_no_elements_does_not_hide_that_pandas_would_round`, with and without a histogram.
