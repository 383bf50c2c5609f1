# Long computed strings kill small workers

Each step of an expression keeps its own result, and only the last one counts towards a batch's size. Eight copies of a string of 1.9 MB, joined by `||`, thus take 67 MB for one row,
and kill a worker of 128 MiB. Four copies do not. The job failed after three deaths, and said to raise `--memory`.

A whole chain of `||` is now one kernel (`TestLargeTreesAndChainsOfStringsTakeLittleMemory`). That was not enough: the row of 15 MB that it makes is copied several times on its way to the store, and a worker was still killed.
The job is then [planned smaller](../smaller-before-again.md), and in the last run it finished after that one death.
`replace` can multiply a string too. Kernels would need a budget, and computed rows the limit that an input's rows have. That limit would also refuse jobs that finish now, so it was not added.

`long-computed-strings-kill-small-workers.py` in test/known shows it.
