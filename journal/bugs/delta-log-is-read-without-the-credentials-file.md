# A Delta table on another S3 server than AWS's is loaded without the keys in the credentials file

A Delta table's URL could not be loaded from an S3 server other than AWS's if the keys were only in the credentials file.

**How it showed.** A review of [the fix for Python's S3 server](python-finds-another-server.md) found it. The settings named a local server, and the keys were only in the credentials file. `lockstep.join` could not load a Delta table from its URL: deltalake asked the instance's metadata service for keys.

**Cause.** deltalake reads AWS's files only if it has no `AWS_ENDPOINT_URL` or `AWS_ENDPOINT`, and the package gives it the first.

**Fix.** The package already reads AWS's files to find the server. It now gives deltalake the profile's keys too, unless the environment has keys or the profile names a role. With no keys in either place, it sets `AWS_FORCE_CREDENTIAL_LOAD`, and deltalake then follows a role or a `credential_process` by itself.

**What did not do.** deltalake 1.8 reads the file if it is given `AWS_ENDPOINT_URL_S3` alone. But a version that does not know that name would read the log from AWS.

**Tests.** `test_a_delta_table_on_another_server_with_keys_in_the_credentials_file`, `test_a_delta_table_on_another_server_with_keys_that_must_be_fetched`.

**Cost.** None.
