# The origin of an imported source was misjudged

An overwrite from a table's imported source could drop another writer's row, and a nightly overwrite from that source and a new file failed.

**Found by.** An independent test of [the last fix](stale-path-of-an-imported-file-drops-a-commit.md). Release 08eb69c1 has the loss too. The failure was new.

**Cause.** A commit recorded one of two origins. "Its source" was recorded even if the job had also read the table, with other writers' rows. The other was a hash of all inputs' names, which changes each night.

**Fix.** There is one kind of origin: the paths through which the job read files that the table has or had. A job that also had the table, or a list of its other files, records none. A later job may replace the commit if it reads all those paths. That also keeps a second imported file's rows from a job that reads only the first.

**What was weighed.** An older test wanted a failure when two jobs read the same source by its path and differ in their other input. That is exactly the nightly job, which the manual allows. The test's first job now has the table's files as a list.

**Still open.** A commit of 08eb69c1 has no origin, so the next overwrite from the source fails until the table is emptied. Nothing in the table tells whether that job read the source or the table itself. Trusting it would bring the loss back, so we did not try that.

**Cost.** A source must be given by the same path each time, and not once as a file and then as its directory.

**Test.** `test_a_source_replaces_no_job_that_also_read_another_writers_rows`, `test_a_table_is_remade_from_its_source_and_each_nights_file` and `test_gap_for_a_table_that_an_earlier_release_made_from_its_source`.

**Later.** These checks gave way to [one rule](../overwrite-from-the-table-itself.md): a table's files are refused before the job. No origin is recorded or needed.
