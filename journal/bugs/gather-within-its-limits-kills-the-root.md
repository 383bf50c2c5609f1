# A gather within its limits killed its root

A gather of 200 MB on workers of 512 MiB killed its root three times and failed the job, though the result fitted the step's half of the memory.

**Who found it.** An independent test of the system at its limits.

**How it showed.** Eight ranks gathered 25 MB each in Go. The same bytes by an all-to-all were fine. In Python 160 MB were enough.

**Cause.** A gather was a reduction by `append`. Its root held the children's buffers, those that `append` had outgrown, the result, and a copy for a parent that it does not have.
`AllGather` and `Scatter` copied alike. In Python, the worker, the child's message and the decoded values each had everything at once.

**Fix.** A list of values travels in batches and is never joined in one buffer, so a rank holds each value once. The worker frees each gathered value as the Python child takes it, and the child drops each as it decodes it.

| Values allocated by 4 ranks, links included | Before | Now |
|---|--:|--:|
| `Gather` | 28 | 10 |
| `Scatter` | 21 | 10 |
| `AllGather` | 56 | 38 |

On 512 MiB, Go now gathers 230 MB from one rank through a forwarder, and Python 200 MB from eight.

**Tries that failed.** One buffer of the summed size was rejected on paper: a rank that forwards one large value would still hold it twice. Dropping the parts in Python alone did not save a gather of 160 MB.

**Cost.** The list's bytes are copied once at each hop. A Python gather runs Go's collector once for each 16 MiB.

**Left.** `Reduce` and `Scan` hold the values of all of a rank's children at once, and Python holds a value twice while it unpickles it.

**Test.** `TestGathersAndScattersCopyAValueOnceAtEachRank` and `TestListsArriveWholeWhereverTheirBatchesEnd` in `internal/exchange`, and `test_a_step_can_gather_most_of_its_memory`.
