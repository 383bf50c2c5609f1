# `--partition-by` wrote the string NULL as `code=NULL/`, which readers take for NULL.

**How it showed.** An independent review read such an output with a second job, which gave NULL or refused it.

**Cause.** The word was written as it is.

**Fix.** Its first letter is escaped, in any case, as in `code=%4EULL/`. Readers compare a name with NULL before they undo escapes, and [now ours does too](escaped-default-partition.md).

**Test.** `TestAPartitionIsNotNamedSoThatReadersTakeItForSomethingElse`.

**Cost.** That directory has another name than before.
