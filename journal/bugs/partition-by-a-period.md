# `--partition-by` named a month of pandas by the integer that stores it.

**How it showed.** An independent review got `month=648/` for January 2024, with nothing in the output to say what 648 is.

**Cause.** Only the Parquet type was checked. What the integer means is in the footer, and a partition column is in no footer.

**Fix.** A column whose numbers stand for something else is refused: Arrow's extensions and durations, Spark's intervals, and dates that may be old in Spark's LEGACY calendar. `verify` refuses those of Arrow too.

**Test.** `TestNumbersThatStandForSomethingElseCannotBePartitionColumns`.

**Cost.** None.
