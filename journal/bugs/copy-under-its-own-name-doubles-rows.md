# A copy under its own name doubled rows

A copy of a file was read as a part of the table if it lay in a folder under the same name, or had a prefix or an ending that no space set off.

**How it showed.** An independent test of the fixes tried `table/NAME`, `copy_of_NAME`, `backup-NAME` and the ending of the Japanese Finder. Release 08eb69c1 has the bug too.

**Cause.** [The first fix](copy-of-a-file-doubles-rows.md) took away only whole words from one name.

**Fix.** If a file's name has a UUID or 16 hexadecimal digits, its original is also sought without one directory, without any prefix that has a letter, and without any ending that begins with one. The bytes must still be equal. `verify` has the rule in its own code.

**What was weighed.** For plain names that would refuse sound tables: `a.parquet` and `ab.parquet` may have equal rows. Those are still read.

**Cost.** Only files that agree with another in size and footer are looked at.

**Test.** `TestACopyThatKeepsAUniqueNameIsRefused`.
