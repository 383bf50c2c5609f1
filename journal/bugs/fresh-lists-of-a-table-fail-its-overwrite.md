# Fresh lists of a table failed its overwrite

An overwrite failed unless each list among its inputs had every file that it removed, even if the inputs had them all together.

**How it showed.** An independent test of the fixes gave a table with the files of its last append, and one list for each of two partitions. Release 08eb69c1 committed both.

**Cause.** [The rule for stale lists](stale-list-still-drops-another-writers-rows.md) judged each input alone.

**Fix.** The inputs together must have the removed files, and the table itself has all. A list that has only a part of another input's files must also have all that the last commit added.

**What was weighed.** Without that last condition, an old list that is joined with the fresh table would drop the newer rows.

**Cost.** A fresh list of only older files beside the table itself still fails after its job has run, since it looks just like a stale one. The table with a filter does the same work.

**Why that stays.** `test_gap_for_a_fresh_list_of_older_files_beside_their_table` and `test_a_list_is_stale_beside_an_input_that_is_not` have the same table and the same inputs, so no rule on those passes both. We weighed going by the query, and committing if it keeps all of the table's rows. But a left join with a stale list keeps the newer rows and empties their columns. Of a failure and a loss we take the failure.

**Test.** `test_a_table_is_overwritten_from_its_newest_files_and_the_rest`.

**Later.** These checks gave way to [one rule](../overwrite-from-the-table-itself.md): a table's files are refused before the job.
