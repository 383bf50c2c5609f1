# A filter in Latin-1 was silently changed on its way to the workers.

**How it showed.** An independent review filtered by `name <> 'M\xfcller'`. All rows passed, and `verify --workers` agreed.

**Cause.** Arguments and plans travel as JSON, in which each such byte became U+FFFD.

**Fix.** The join and `verify` use `internal/exactjson`, which escapes those bytes. A refusal would have stopped jobs that were exact, such as one that names a column in Latin-1.

**Test.** `TestPartitionValuesAndFiltersKeepBytesThatAreNotUTF8` and `TestEveryStringComesBackAsItWas`.

**Cost.** None for strings in UTF-8, whose JSON is the same as before unless they begin with `bytes:"`, as the escaped ones do.
