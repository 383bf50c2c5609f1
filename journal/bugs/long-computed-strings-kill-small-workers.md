# Long computed strings kill small workers

Each step of an expression keeps its own result, and only the last one counts towards a batch's size. Eight copies of a string of 1.9 MB, joined by `||`, thus take 67 MB for one row,
and kill a worker of 128 MiB. Four copies do not. The job fails after three deaths, and says to raise `--memory`.

Nothing was tried. One kernel for a whole chain of `||` would help only this case, since `replace` can multiply a string too. Kernels would need a budget.

`long-computed-strings-kill-small-workers.py` in test/known shows it.
