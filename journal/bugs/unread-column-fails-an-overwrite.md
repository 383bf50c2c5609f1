# An unread column failed an overwrite

An overwrite from an Iceberg table's files failed for a column that was dropped and added again, though the job did not read it.

**Found by** an independent test of the clients.

**Cause.** The check took in every column of each footer.

**Fix.** [The command decides](filter-on-a-lost-partition-empties-the-table.md), since it knows what is read.

**Cost.** None.

**Test.** `test_a_name_that_has_moved_does_not_matter_to_a_job_that_leaves_it_unread`.

**Open.** A result with a NULL partition still fails if an input has the table's files without that column, even if that input only picks rows. Nothing says where the NULL came from.

**Later.** These checks gave way to [one rule](../overwrite-from-the-table-itself.md): a table's files are refused before the job.
