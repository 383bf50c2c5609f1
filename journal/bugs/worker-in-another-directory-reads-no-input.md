# A worker in another directory read no input

A Python program with a relative input committed a total of 0, or that of another folder, if its launcher started workers in another directory.

**Found by.** An independent test of the operator's tools, with `--launcher 'env -C DIR'`. ssh and containers do the same.

**Cause.** The coordinator listed the input in its own directory, and the step opened it in the worker's. Nothing compared the two.

**Fix.** If an input is relative, the first plan records the submitter's directory, and Python is started there. A worker that lacks the directory [reports that it lacks the files](node-with-an-old-copy-of-a-declared-input.md).

**Rejected.** The directory is not among the job's arguments, since the same files named from another directory would then be another job.

**Cost.** Such a step's other relative paths now also start at the submitter's directory.

**Test.** `test_a_relative_input_is_the_submitter_s_wherever_a_worker_starts`.
