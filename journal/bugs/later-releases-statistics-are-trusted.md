# False statistics of a trusted writer lose rows

A filter skipped row groups by the statistics of any release after one that was known to be sound, and nothing ever compared them with a row.

**Found by** a review of the known limits. No release that was trusted is known to be wrong, but Polars 1.44 broke counts that 1.36 had right.

**Fix.** Row groups are skipped only by the releases that have been tested: see `newestTested`. A later one's statistics still decide types and calendars, since some of its files would otherwise be refused.
And once a scan has skipped any row group, the values of its filter's columns are compared with their chunk's bounds and counts as they are decoded. One that contradicts them fails the job, and the message says to write the table again.
Relabelled as a trusted writer's, each file in testdata whose statistics would lose a row is caught so.

**Not chosen.** Having the coordinator read one skipped row group for each writer would give the right answer in place of a failure. But the known mistakes depend on the data, such as a NaN in a page, so one row group shows little, and every filtered job would wait for it.

**Cost.** A table from a newer release is read whole until the list is raised. The audit takes one more pass over the filter's columns, in the rows that are read.
It also fails a job that skipped only by partitions, if a filter's column has false statistics.

**Open.** Statistics that are false only in row groups that are skipped cannot be seen without reading those. An Iceberg catalog that plans scans is still believed, and parquet-mr 1.8 to 1.16 are still judged by their reports.

Take a sound file, and change a value in a skipped row group's page so that it matches the filter. No byte that the job reads differs, and the right answer does. So every fix reads every row group of the filter's columns, which is the cost that the statistics exist to save.

**Tests.** `TestAReleaseLaterThanAnyTestedMakesNoFilterSkipRows`, `TestAnAuditPassesTrueStatisticsAndFindsThoseThatRealWritersGotWrong`, `TestStatisticsThatARowContradictsFailAJobThatHasSkippedByThem`.
`TestGapAFilterLosesRowsIfOnlyTheStatisticsOfSkippedRowGroupsAreFalse` shows what is open.
