# The second caller of a txn is refused

Of two callers that began one txn at once from different inputs, one was refused, though the same call then succeeded.

**How it showed.** An independent review of commits to tables found it. It was told to choose another location or give `--overwrite`, neither of which is possible for a table.

**Cause.** Both chose the same fresh directory, and only a directory that existed before the call was passed over.

**Fix.** A caller that finds another job in its fresh directory takes the next.

**Test.** `test_a_second_caller_with_other_inputs_takes_the_same_fresh_location`.

**Cost.** Both jobs run, and one is committed.
