# A full join wrote a key of durations or periods as plain integers, and `verify` passed it.

**How it showed.** A full join on a key of `duration[ms]` ended with status 0, and pyarrow read the key as `int64`. It was enough that one table's field had a comment in its
metadata, or that the other table's key was of the null type. pandas' periods became integers too, and a time zone that both keys had became UTC. Who found it was not recorded.

`verify` passed those outputs. It also passed one that had the same numbers in seconds in place of milliseconds, or as days in place of months.

**Cause.** The key kept its Arrow type only if both tables described it in the very same way. `verify` compared what the inputs' stored values mean with each other, and never with the output.

**Fix.** The key keeps what both tables mean, as a column does among the files of one table, and a key of the null type has no say.
To `verify`, an output is wrong if it gives a column, or a part of one, a meaning that no input file gives it. Without `--rows-only`, so is one whose column has lost its meaning, if any input file has values for it.

**Test.** `TestAFullJoinsKeyMeansWhatBothKeysMeant`, `TestAnOutputThatLostTheUnitOfADurationIsWrong`, `TestAColumnWithNoValuesNeedNotKeepItsUnit` and `TestAnOutputThatGivesTheSameNumbersAnotherUnitIsWrong`.

**Cost.** An earlier output that has this fault is now called wrong. `verify` still does not compare the names of time zones, nor which part of a nested column has which meaning.

**Review.** `verify` now called a right output wrong if a column with a meaning had no values: durations that are all NULL beside a file in which the column is of the null type,
or an extension of the null type. Such a column may be given any type, so it need not keep its meaning. See `TestAColumnOfNullsNeedNotKeepItsMeaning`.

**Review.** `verify` refused a table whose key had only NULLs, as int32 in one file and as a duration in the next, although the join takes it for a duration.
A key with no values is now compared with one of any meaning. See `TestAKeyOfNullsIsComparedWhateverItsFilesSayThatItMeans`.
