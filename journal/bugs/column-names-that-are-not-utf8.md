# Two columns whose names differed only in bytes that are not UTF-8 became one.

**How it showed.** An independent review used Latin-1 names. Columns were merged, `--partition-by` renamed one, and `verify --workers` called a right output wrong.

**Cause.** Go's comparison without regard to case takes all such bytes for one character, and so does JSON.

**Fix.** The join and `verify` each have one comparison of names, which keeps those bytes apart, and [plans keep them](filter-that-is-not-utf8.md). Such a column cannot be a partition column, since S3's keys and `_SUCCESS` hold only UTF-8.

**Test.** `TestColumnNamesKeepBytesThatAreNotUTF8`.

**Cost.** None.
