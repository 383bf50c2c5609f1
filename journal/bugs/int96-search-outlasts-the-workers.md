# The search for far INT96 dates outlasted the workers

A Python program that read a little of a Spark table in each round never got through round 1 if the table had many INT96 columns.

**Found by.** An independent test of the newest fixes.

**Cause.** [The search](read-wraps-far-int96-dates.md) was bounded in rows, and read every INT96 column of those: 500 million values in the case, again after each death. 08eb69c1 finishes that job.

**Fix.** The bound is in values, of all columns and lists together: about 8 million for each rank and table.

**Not chosen.** A bound in time would make a column's type depend on the machine's speed. The coordinator's earlier sample missed far dates even in small tables.

**Cost.** A rare far date beyond those values fails the job with a message, where the limit was 67 million rows.

**Test.** `test_the_search_for_far_int96_dates_does_not_grow_with_the_columns`.
