# From Python, a Delta table was refused if its URL began with `s3a://`

**How it showed.** An independent tester gave one table as `s3://` and as `s3a://`. Only the first was joined.

**Cause.** The package looked for the second one's log on the local disk. It found none, and the command then refused the table's directory.

**Fix.** It looks on S3 for both.

**Test.** `test_on_s3`.

**Cost.** One more request for an input with such a URL.
