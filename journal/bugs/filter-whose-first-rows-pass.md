# A join was refused for a table that fitted, because the first rows of its files passed the filter

**How it showed.** An independent review kept the first 9% of each of eight sorted files. The join was refused on two workers and told to use ten.

**Cause.** The pilot sample reads the first rows of row groups. All of those passed, so the table seemed as large as without its filter.

**Fix.** Before a job with a filter is refused, the passing rows are counted in 64 windows from all over the table, which is every row of up to two million.
The table to hold is then chosen again.

**Test.** `TestATableIsNotRefusedBecauseItsFirstRowsPassItsFilter` in join.

**Cost.** Such a job reads up to two million keys more of each filtered table before it starts or is refused. For a larger table the count is still an estimate.

**Rejected.** Running every such job until a partition overflows would lose the refusal that says how many workers would do, and a job that has begun keeps its number.
