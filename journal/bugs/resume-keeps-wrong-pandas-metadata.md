# A join that an earlier build had begun was resumed, and committed with that build's wrong pandas metadata

**How it showed.** An independent tester began a left join with ce8a612, on a table with [stale pandas metadata](pandas-takes-a-replaced-column-for-booleans.md), and stopped it after round 1.
2c1eaeef, which joins that table rightly, resumed the job with status 0, and pandas could not read the output: "Expected array of boolean type, got int64".

**Cause.** The output's metadata is in the saved plan. The join's `Version` must be raised when an earlier build may have saved a wrong answer, and it had stayed 7 through the fixes to that metadata.

**Fix.** It is 8. Such a command is refused, and says that another version began the job.

**Test.** `TestAJoinOfAVersionThatCouldPlanWrongPandasMetadataIsNotTakenForThisOnes` in `join`.

**Cost.** An unfinished join of version 7 must begin again, with `--overwrite`. The command of a finished one is refused instead of reporting it. `status` and `verify` read it as before.
