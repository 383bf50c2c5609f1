# A relative glob behind a linked directory gains a partition's column

After `cd` through a link to `day=2024-01-01`, the glob `*.parquet` has the column `day`, which it lacked in 08eb69c1.

**Found by.** An independent test of the fixes to tables.

**Cause.** [A relative path now begins at the link's target](same-command-behind-a-linked-directory-is-another-job.md), and a glob takes columns from the partitions above it.

**Fix.** None but an upgrade step. 08eb69c1 gave that column too under a scheduler with no `PWD`, so one command had two schemas, and one of them had to go.

**Cost.** None.

**Test.** `TestALocationHasOneName` in `store`.
