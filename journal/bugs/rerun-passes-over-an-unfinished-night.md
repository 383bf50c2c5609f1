# A finished job's command passed over an unfinished part of its table

A command that was run again reported last night's result as finished, although its table now held the output of a job that had failed.

**How it showed.** An independent review summed up `nights/`, let the job for `nights/day=2` fail, and repeated the sum. It ended with status 0, while its own `--dry-run` refused the table. A lost `_SUCCESS` and a file that Databricks had replaced did the same.

**Cause.** A job is compared by the listing of its inputs, which had only the visible files. The records of commits were read with the footers, and a job that is finished or resumed is not planned again.

**Fix.** `Listing.Settle` reads those records as a part of the listing, for joins, queries and the tables of Go programs, and planning uses what it read. The listing is told the job's own location, which is unfinished too and may lie under a table's glob.

**What else was weighed.** Each broken location could have been one more input. The refusal would then have said that something was added, and advised `--overwrite`, which does not help.

**Cost.** A job that reads another's output waits for its `_SUCCESS` before the footers, and not beside them: one round trip. A plain table makes no new request.

**Test.** `TestAFinishedJobsCommandIsRefusedIfItsTableIsNoLongerWhole`.
