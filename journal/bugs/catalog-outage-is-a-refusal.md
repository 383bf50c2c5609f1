# A catalog's outage was a refusal

A commit raised `Refused`, which a schedule does not try again, if its Iceberg catalog was down for a moment as the call began.

**Found by.** An independent test of the fixes to commits, with a REST catalog that answered 503, 500 or 429, or dropped a connection. Release 08eb69c1 has the bug too.

**Cause.** `_errors.unreadable` knew only the words in which pyarrow and deltalake tell of S3's outages.

**Fix.** It also follows an exception's causes, and looks at their HTTP status and their classes. A locked SQL catalog had the same bug. Only explicit causes count: a caller that tries again inside an `except` block has the last outage as every error's context.

**Limits.** The names for Glue's and Hive's clients are not tested against those. A database reports a wrong password in the same class as an outage, so that is `Failed` too.

**Tests.** `test_a_catalog_refuses_a_commit_only_by_an_answer_that_will_last`, `test_a_locked_catalog_does_not_refuse_a_commit`.
