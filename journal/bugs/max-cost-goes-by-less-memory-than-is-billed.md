# `--max-cost` goes by less memory than is billed

With a function of 10 GiB and `--memory 2GiB`, the report gives a fifth of the bill, and a job passes twice its `--max-cost`.

**Found by** an independent test on a mock of Lambda.

**Cause.** `settleSize` and `learnMemory` only ever lower the job's memory to the function's, and seconds are priced by the job's.

**Open.** No fix has been tried. They could be priced by the function's memory, which the job already asks for.

**Test.** `test/known/testdata/slow/max-cost-goes-by-less-memory-than-is-billed.py`, which is expected to fail.
