# A copy in a sibling folder doubled rows

A file with a unique name was read twice if it had been copied from `night/` to `backup/`, or two folders down.

**Found by.** An independent test of the fixes to listings. Release 08eb69c1 has the bug too.

**Cause.** [The last fix](copy-under-its-own-name-doubles-rows.md) sought the original only without one of the copy's directories.

**Fix.** A unique name is sought in every folder with the same `name=value` steps. The bytes must still be equal. `verify` has the rule in its own code.

**What was weighed.** pyarrow's `write_dataset` gives every partition a file of one name, and by default names the folders by their values alone, such as `2026/` and `2027/`. Two of those can have equal rows. So such a file, with pyarrow's kind of name, is still read in folders that are named by a number or a date alone. At first that held for any name and any digits, which hid [a copy from `night1/` to `night2/`](copy-in-a-numbered-folder-doubles-rows.md). Such partitions with words for values are refused if their files are equal, and can be given as a dataset or a list.

**A wrong try.** The first version accused whichever file was listed first, and so told the user to remove the original. It now names the one with the longer path.

**Cost.** Only files that agree with another in size and footer are read.

**Test.** `TestACopyWithAUniqueNameIsRefusedInAnyFolder`. Its last step shows what is left, which is [a limit](../../docs/tables.md#what-a-table-cannot-show): Spark, DuckDB, pyarrow and Polars read both files too.

**Narrowed.** pyarrow names all of a file's partitions in one way. So a numbered folder above a `name=value` one is not its work, and a copy from `2027-01-08/chrom=1/` to `2027-01-09/chrom=1/` is now refused.
That is the likelier copy, since pandas' `partition_cols` writes just those names. `TestACopyInAFolderThatDiffersOnlyInNumbersIsRefused`.

**No fix is possible for the rest.** With pyarrow 27 we wrote `k = 1, 2, 1, 2` and `n = 1, 1, 2, 2`, partitioned by `n`. Then we wrote `k = 1, 2` to `1/`, and copied that to `2/`.
Each tree has `1/ID-0.parquet` and `2/ID-0.parquet` under one random id, and all four files have the same MD5. The first table has four rows, and the second two.
pandas' metadata usually names a partition column, but not one that was appended in Arrow, so its silence proves no copy.

**Still open,** and expected to fail: `test_a_copy_of_pyarrow_s_file_in_a_numbered_folder_does_not_count`.
