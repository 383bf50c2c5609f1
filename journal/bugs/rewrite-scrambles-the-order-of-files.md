# Giving files one schema scrambled their order

A rank's eleventh file of a round sorted before its third, so a Python job whose files were rewritten in one schema committed its sorted rows out of order.

**Found by** an independent test of the fixes to users' programs, with one file in each of 12 rounds, and a column of `None` in one of them.

**Cause.** A file's name has its number within the round, which was padded only for files with a position or a partition. [The rewrite](polars-cannot-read-a-programs-output.md) put the files of all rounds into one.
The mistake is older: at `08eb69c1`, any step that wrote more than ten files had them listed out of order, in Go too.

**Fix.** All numbers sort as they count. The first ten files keep their names, and the next is number 9000010, as it already was among files with a position. Padding all would rename the files of every job, for no gain.

**Cost.** None.

**Tests.** `TestFilesOfOnePositionSortAsTheyWereBegun`, `test_many_files_keep_their_order_whether_or_not_they_are_rewritten`.
