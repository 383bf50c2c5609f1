# `--cloud aws` printed a password that was in the S3 server's URL

**How it showed.** With `AWS_ENDPOINT_URL_S3=http://user:password@host`, the line that says what is modelled had the whole URL. Who found it was not recorded.

**Cause.** The URL was printed as it was given, there and where `store-model` refuses it. The model's processes get only its host and port.

**Fix.** The line hides the password, and the refusal does not repeat the URL.

**Test.** `TestTheServersPasswordIsNotShown` in `internal/lab/site`.

**Cost.** None.
