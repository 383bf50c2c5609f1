# The Python package could read from another S3 server than its job

**How it showed.** The package and the store were given the same random AWS settings, and named different servers. The plainest case has `endpoint_url` in the credentials file and the same profile in the config file: Go's SDK then ignores it, and Python did not. And with `AWS_ENDPOINT`, or a variable that `AWS_IGNORE_CONFIGURED_ENDPOINT_URLS` sets aside, deltalake read a table's log from that server while the job would read its files from AWS. A copy of the table that is behind would then give an earlier version. Who found it was not recorded.

**Cause.** `_storage.endpoint` had only most of the SDK's rules. It merged the two files, and differed on empty values, nested settings, continued lines and `services` in the credentials file. deltalake reads the environment by rules of its own.

**Fix.** It follows the SDK's reader line by line. If one of deltalake's variables is set, deltalake is told the command's server, also if that is AWS's. The package does not ask the executable, since it reads tables also where it was imported from the source and has none.

**Test.** `TestPythonFindsTheServerThatTheStoreUses` in `test/stores` compares the two on 3,000 settings, so it also shows when a new SDK changes a rule. `test_the_log_is_not_read_from_a_server_that_the_command_ignores`, in which a local server stands for AWS.

**Review.** deltalake was told AWS's server through `AWS_ENDPOINT_URL`, also if only `AWS_ENDPOINT_URL_S3` was set. That [makes it ignore the credentials file](delta-log-is-read-without-the-credentials-file.md), so a table that had loaded no longer did. Only the variables that are set are now replaced: `test_an_ignored_variable_does_not_hide_the_credentials_file`.

**Cost.** One more request for the bucket's region, if such a variable is set and ignored.
