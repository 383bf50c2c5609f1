# A copy in a sibling folder doubled rows

A file with a unique name was read twice if it had been copied from `night/` to `backup/`, or two folders down.

**Found by.** An independent test of the fixes to listings. Release 08eb69c1 has the bug too.

**Cause.** [The last fix](copy-under-its-own-name-doubles-rows.md) sought the original only without one of the copy's directories.

**Fix.** A unique name is sought in every folder with the same `name=value` steps. The bytes must still be equal. `verify` has the rule in its own code.

**What was weighed.** pyarrow's `write_dataset` gives every partition a file of one name, and by default names the folders by their values alone, such as `2026/` and `2027/`. Two of those can have equal rows. So such a file, with pyarrow's kind of name, is still read in folders that are named by a number or a date alone. At first that held for any name and any digits, which hid [a copy from `night1/` to `night2/`](copy-in-a-numbered-folder-doubles-rows.md). Such partitions with words for values are refused if their files are equal, and can be given as a dataset or a list.

**A wrong try.** The first version accused whichever file was listed first, and so told the user to remove the original. It now names the one with the longer path.

**Cost.** Only files that agree with another in size and footer are read.

**Test.** `TestACopyWithAUniqueNameIsRefusedInAnyFolder`. Its last step shows what is left, which is [a limit](../../docs/tables.md#what-a-table-cannot-show): Spark, DuckDB, pyarrow and Polars read both files too.

**Still open,** and expected to fail: `test_a_copy_of_pyarrow_s_file_in_a_numbered_folder_does_not_count`.
