# A join that an earlier build had begun was resumed, and committed that build's wrong values with status 0

**How it showed.** 80a9933 joined a table with [a false count of NULLs](false-count-of-nulls-loses-values.md), and lost 50 of 100 values. We removed its `_SUCCESS`, as if it had stopped just before.
20f2e1c, which reads that table rightly, resumed the job and committed the same rows, and `verify` called them wrong. And if an input's directory had a `README.md`,
the command of an earlier build's job was refused because that file "was removed", though it was there.

**Cause.** The join's `Version` must be raised when an earlier build may have saved a wrong answer. It had stayed 6 through that fix, and through a change of [what counts as an input](report-beside-the-inputs.md).

**Fix.** It is 7. Such a command is refused, and says that another version began the job.

**Test.** `TestAJoinOfAVersionThatCouldLoseValuesIsNotTakenForThisOnes` in `join`.

**Cost.** An unfinished join of version 6 must begin again, with `--overwrite`. The command of a finished one is refused instead of reporting it. `status` and `verify` read it as before.
