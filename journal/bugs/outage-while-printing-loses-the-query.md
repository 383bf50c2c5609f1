# An outage while printing lost the query

A query without `--out` failed if its `--scratch` on S3 was out for over a minute after the commit, and such a job cannot be resumed.

**Found by.** An independent test of outages, which stopped the server for 75 s once the header was printed.

**Cause.** The rows were read with the command's own context, in which a request is tried for a minute.

**Fix.** They are read with the patience of the job's `--round-timeout`.

**Not chosen.** Patience as every client's default. `status` and the removal of the scratch place should not wait for 20 minutes.

**Cost.** None.

**Test.** `TestAQuerysRowsArePrintedThroughAnOutage`.
