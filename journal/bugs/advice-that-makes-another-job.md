# Following the advice of a failed job got the next command refused

**How it showed.** An independent review read the messages, and the list of what must be the same for a resume.

**Cause.** More or fewer workers, another plan or other partition columns make another job, which the first one's location refuses. The messages did not say so, and the list omitted the filters and `--partition-by`.

**Fix.** Advice that is given once a job has begun says that it needs `--overwrite`, and the list is complete.

**Test.** The test of a partition that overflows, in internal/engine/overflow_test.go, requires the word.

**Cost.** None.
