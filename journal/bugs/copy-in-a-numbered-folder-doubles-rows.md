# A copy in a numbered folder doubled rows

A file with a unique name was read twice if it had been copied from `night1/` to `night2/`.

**Found by** a review of the known limits.

**Cause.** [Folders that differ only in digits were exempt](copy-in-a-sibling-folder-doubles-rows.md), for the sake of pyarrow's partitions.

**Fix.** Only pyarrow's kind of name is exempt, and only in folders that are named by a number or a date alone. `verify` has the rule in its own code.

**Cost.** pyarrow's partitions `chr1/` and `chr2/` are refused if their files have equal bytes. They can be given as a dataset or a list.

**Test.** `TestACopyInAFolderThatDiffersOnlyInNumbersIsRefused`.
