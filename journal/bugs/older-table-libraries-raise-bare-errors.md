# Older table libraries raise bare errors

With an older deltalake or pyiceberg, a call raised `KeyError` or `ImportError`, or ran its whole job and then failed to commit.

**How it showed.** An independent test of the connectors found it, with deltalake 1.1.4 and 1.6.0 and pyiceberg 0.11.1.

**Cause.** The package uses newer parts of both, installs neither, and named no least release.

**Fix.** Each use is refused before the job unless the library is new enough, and the message names the release. We ran reads and commits on 14 older releases, so that what worked is not refused:

| Use | Failed with | Worked with |
|---|---|---|
| Reading a Delta table without partitions | None | 0.25.5 |
| Reading one with partitions | 1.1.4 | 1.2.0 |
| Committing to Delta | 1.6.3 | 1.6.6 |
| Reading or appending to Iceberg | 0.9.1 | 0.10.0 |
| Replacing rows in Iceberg | 0.11.1 | 0.12.0 |

This also showed that deltalake 1.6.6 does not say which files have a deletion vector. Removing such a file by itself does nothing, so on a table that allows them such removals need 1.7.0.

**Test.** `test_the_least_release`, which changes only the version that the library reports. The rule for 1.6.6's deletion vectors has no test.

**Cost.** Before pyiceberg 0.12, a mode that replaces rows is refused even if it would have found none to replace. So is reading a table with both delete files and a NaN partition.
