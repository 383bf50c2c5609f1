# A copy of a file doubled its rows

A copy such as `a (1).parquet` beside `a.parquet` was read as a part of the table, so each of its rows counted twice.

**How it showed.** An independent review tried the names that browsers, file managers, Jupyter and Syncthing give. All that still ended in `.parquet` were read.

**Cause.** Copies were known by a list of suffixes. `a (1).parquet` had been left out on purpose, since a browser gives that name to a different download too.

**Fix.** A file that was found is refused if it has another's bytes, and its path is the other's with words added to one name. That needs no list of tools or languages, and covers a copied directory. The bytes are compared only if the sizes and footers agree. `verify` has the rule in code of its own.

**What else was weighed.** Equal bytes alone would refuse sound tables, in which two days have the same rows. So these are still read: unrelated names, numbered ones such as `a_1` and Hive's `_copy_1`, other partitions, and files with no rows.

**Cost.** A hash of each footer. A refusal reads both files whole.

**Test.** `TestACopyOfAFileIsRefusedUnlessItIsNamed`, and `TestFilesThatAreAlikeOnlyInBytesOrOnlyInNameAreRead` for what must still be read.
