# A Delta table on another S3 server than AWS's is loaded without the keys in the credentials file

**How it showed.** A review of [the fix for Python's S3 server](python-finds-another-server.md) found it. The settings named a local server, and the keys were only in the credentials file. `lockstep.join` could not load a Delta table from its URL: deltalake asked the instance's metadata service for keys.

**Cause.** deltalake reads AWS's files only if it has no `AWS_ENDPOINT_URL` or `AWS_ENDPOINT`, and the package gives it the first.

**Open.** deltalake 1.8 reads the file if it is given `AWS_ENDPOINT_URL_S3` alone. But the package works with any version, and one that does not know that name would read the log from AWS. To find the keys for it would take another copy of the SDK's rules, and was not tried. The job fails before it begins, and runs with the keys in the environment, or with a `DeltaTable` that was loaded with them.

**Test.** `delta-log-without-the-credentials-file.py` in `test/known`.

**Cost.** None.
