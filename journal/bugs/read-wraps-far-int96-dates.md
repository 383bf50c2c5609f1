# `r.read` turned 9999-12-31 into 1816

`r.read` wrapped every INT96 timestamp outside the years 1677 to 2262, and the job ended with status 0.

**Found by** an independent review of users' programs, on a table that marks open rows with 9999-12-31, as Spark's often do.

**Cause.** The worker hands INT96 on as it is, and pyarrow read it in nanoseconds. [`dataset()`](dataset-wraps-int96.md) had the same bug, and was fixed alone.

**Fix.** The coordinator reads the first batch at 16 places of the table. A column whose sample fits microseconds, and not nanoseconds, is read in microseconds at every rank. The worker then checks every value
against its column's unit, and fails the job on one that would change. It also rewrites times that are counted back from the next day, which pyarrow misreads in microseconds.

| Option | Why not |
|---|---|
| Always microseconds | Fails tables with nanoseconds that were read exactly, and changes the type that every other program sees |
| Always nanoseconds, and fail | Refuses the commonest such table, which can be read exactly |
| Each rank chooses by its share | The ranks would have different schemas, which would depend on their number |
| The coordinator reads the whole column | One process would read a part of every row of the table before any step |

**The sample was replaced.** It missed one far date in a million rows, which failed the job. Now each rank searches the INT96 columns of its share as round 1 begins, and one reduction gives all the same unit.
Changing the unit only after a miss would cost other tables nothing, but rounds that were saved would have seen another type. `test_one_far_int96_date_among_many_decides_the_unit_also_for_a_replacement` shows it.

**What is left.** A rank searches [about 8 million values at most](int96-search-outlasts-the-workers.md), so that a program that reads a huge share over many rounds still gets through its first. A far date only beyond those, or one beside nanoseconds in the same column, fails the job. The error first advised a `CAST` to `TIMESTAMP` in `lockstep sql`. The test showed that this
passes INT96 through, so it now advises a filter, or DuckDB.

**Cost.** One more read of the INT96 columns in round 1, only for Python programs on tables with INT96. Batches that have a column in microseconds are decoded twice.

**Tests.** `test_int96_is_read_in_a_unit_that_holds_it_and_the_same_at_every_rank`, `test_int96_that_its_unit_would_change_fails_the_job_and_the_advice_works`.

**A missed date in round 1 no longer fails the job.** Nothing is saved yet, so the reader asks for the round to be redone, and its worker remembers the column for the next search. Only jobs that failed before are changed.

| Option | Why not |
|---|---|
| Microseconds whenever the search is cut short | A program that casts to integers would be right in a small trial, and silently 1,000 times off on the whole table |
| Microseconds for all that Spark wrote | The same, for every existing program on a Spark table |
| Search for a part of the lifetime | Every large Spark table would have its timestamps read twice, for a rare case |

A date that only a later round meets still fails the job. To mend that, the coordinator would have to give up all saved rounds at a step's request, which it does only for lost objects.
`test_far_int96_dates_that_the_search_has_missed_cost_round_1_and_not_the_job` and `test_a_far_int96_date_that_only_a_later_round_meets_is_read` show both.

**Why no type holds both.** Arrow's timestamps have 64 bits, and 9999-12-31 in nanoseconds needs 68. So such a column cannot be given as timestamps, here or in `dataset()`.
