# A partition's path could contradict its file's statistics without the refusal that is promised.

**How it showed.** An independent review put two days under `day=2024-01-01/`, and `chr1` under `chrom=chr12/`. The job gave the files' values, where DuckDB gives the path's.

**Cause.** Only the first row group's least value was compared, and any prefix of the path's value passed, also of an integer's bytes. `verify` did not look at all.

**Fix.** Both bounds and the count of NULLs of every row group must suit the value. A string's bound may differ only as one that was cut short does, and not if the footer calls it exact. `month=01` is compared as 1. `verify` does the same in its own code.

**Test.** `TestAPathThatAnyStatisticContradictsIsRefused`.

**Cost.** None.
