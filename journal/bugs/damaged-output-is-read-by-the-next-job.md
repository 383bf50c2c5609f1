# A damaged footer of a job's output was trusted by the next job

One flipped bit in the statistics of an output's footer made the next job skip a row group, and count none of 50,000 rows.

**How it showed.** An independent review flipped a bit of a column's greatest value. A flip in a page was noticed.

**Cause.** Pages have checksums, and a footer has none. The hash in `_SUCCESS` is of the whole file, which a job need not read.

**Fix.** The files of joins, queries and Python programs have a hash of the footer in the 16 bytes before it, and every reading of a footer compares that.

**What else was weighed.** A second hash in `_SUCCESS`: see [the decision](../an-output-describes-itself.md).

**Cost.** 16 bytes a file, and no request.

**Test.** `TestNoFlippedBitGivesAFileWithChecksumsOtherRows` flips every bit of a file. `TestAJobsOutputIsRefusedIfItsFooterIsDamaged` runs the command.

**Open.** Earlier outputs, and files whose bytes a Go program writes itself, have no such hash.
