# Iceberg's `truncate` takes a least value out of its type

Under Iceberg's `truncate`, the least `long` was committed to a partition in which pyiceberg's filters did not find it.

**How it showed.** An independent review of commits to tables found it. The least `int` or decimal failed the commit instead, after all the work. So did a text whose 16th character is U+D7FF.

**Cause.** `truncate` rounds down, and the `long` wrapped. For the text, pyiceberg rounds a shortened upper bound up to half of a surrogate pair, which it cannot encode.

**Fix.** A value whose partition its type cannot hold fails the job at that row, and the message names the column. The text is committed without an upper bound.

**Test.** `test_a_value_that_truncate_would_take_out_of_its_type_commits_nothing` and `test_iceberg_finds_extreme_values`.

**Cost.** Such rows must be filtered out.
