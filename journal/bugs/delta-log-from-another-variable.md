# With `ENDPOINT` or `ENDPOINT_URL` set, Python could join an old version of a Delta table, with status 0

**How it showed.** An independent tester joined a Delta table on a server that had AWS's host names. `ENDPOINT_URL` named another server, whose copy of the table was one version behind. The job committed 3 rows of 6.

**Cause.** deltalake read the log from that server, and the job read the files from AWS. [The earlier fix](python-finds-another-server.md) knew only the three variables that begin with `AWS_`. deltalake also obeys these two, in capitals or not.

**Fix.** Each of the five that is set, however it is written, is replaced by the command's server.

**Test.** `test_the_log_is_not_read_from_a_server_that_the_command_ignores`.

**Cost.** One more request for the bucket's region, if such a variable is set.
