# Durations came out as integers for pyarrow if a table's first file had them as a categorical

**How it showed.** A table had a dictionary of durations in its first file, and plain durations in the second. pyarrow read the output's column as `int64`. Who found it was not recorded.

**Cause.** The output took the first file's Arrow type, dictionary included. pyarrow reads a dictionary of times by its Parquet type alone, in the first file as well, so the other files' rows lost a type that they had.

**Fix.** If the files disagree on the form of durations or timestamps, the output has no dictionary for them. If all have one, the output is read as they are.

**Test.** `TestTimesAreNoDictionaryIfOnlyTheFirstFileSaysSo` in `join/internal/table`.

**Cost.** None.
