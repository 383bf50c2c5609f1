# A limit gave changed values of a damaged gzip file

With one flipped bit, `LIMIT 200` committed values that the table never had.

**Found by** an independent review of the text readers.

**Cause.** A gzip file's only checksum is at its end, and a limit stopped before that. For the same reason, a flaw in damaged text was often blamed on a type.

**Fix.** A limit keeps a gzip file whole or not at all. Before a flaw in one of up to 128 MiB is reported, its checksum is checked. Checking on the coordinator would have downloaded the file to a laptop, and a check within one step could outlast a worker.

**Cost.** A limit on plain gzip takes as long as a scan: [the figures](../comparing-readings-of-text.md#cost). `DESCRIBE` and bgzip are as quick as before.

**Test.** `TestALimitGivesNoRowsOfADamagedGzipFile`, `TestAFlawInADamagedGzipFileIsBlamedOnTheDamage`.
