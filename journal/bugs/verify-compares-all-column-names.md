# `verify` compared each column's name with all the others, several times for every file.

**How it showed.** It took 8.8 s to check 50 rows of 12,000 columns in one file. Nearly all of that is spent again on each further file, and mostly in planning, which `--round-timeout` ends. Who found it was not recorded.

**Cause.** To pair a file's columns with the table's, and to find each one's first leaf, it went through all their siblings.

**Fix.** Names are paired through a map, by a spelling that ignores case. The same check takes 0.7 s.

**Test.** `TestColumnsAreMatchedWithoutComparingAllPairs` and `TestNamesPairOffInAnyASCIICaseAndInOrder`.

**Cost.** None. A list that declares its columns, and the names of a partitioned output's right columns, are still looked up one by one, but not for each file.
