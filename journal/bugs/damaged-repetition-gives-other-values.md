# One flipped bit in an input's footer could give other values, with status 0

**How it showed.** An independent tester flipped each of 7,944 bits in the footers and page headers of two files. Those that made an optional column required turned the prices 0, 1000 and 2000 into garbage. pyarrow refused the file. DuckDB gave the same garbage. A few other flips changed a name or dropped an annotation.

**Cause.** A footer has no checksum. In a page of version 1, only the schema says whether levels come before the values, so they were read as values.

**Fix.** A chunk is refused if its histogram counts its values under one more level than the schema has. A page of a required column is refused if it is exactly the levels of a column without NULLs, and then all of its values.

**Test.** `TestAnOptionalColumnThatTheFooterCallsRequiredIsDamaged`, and `TestRequiredValuesMayLookLikeLevels` for what must still be read. A tester of the fix got a sound file refused, in which fastparquet's padding stood for a last value: `TestFastparquetsPaddingIsNotTakenForALastValue`.

**Cost.** A comparison of a few bytes for each page of a required column.

**Left open at first.** Without a histogram, a page with NULLs, a nested one, one of booleans or one that is read as a stream could still pass. To refuse every page with bytes left over would refuse sound files, since fastparquet pads its pages.
No reader can notice a flip that makes another sound file, as one in a column's name does.

**Looked at again, and left.** A page with NULLs could be recognised by decoding its first bytes as levels. But sound pages can have those bytes too, such as two strings of which the first is `\x03\x01`, and no such check helps with a name or an annotation. Only a checksum that the store keeps can show this damage.

**Fixed by what a page has left over.** An independent review noted that such a file is not valid, and that fastparquet pads with zeros. A plain or dictionary page of pyarrow, parquet-mr, DuckDB or Lockstep is now refused
if it has values beyond those that its levels call for. So is a footer of theirs that counts NULLs in a required column. The first test has the new cases, and `TestLevelsThatLeaveAPagesValuesUnusedAreDamage` flips the levels themselves.
We read 1,161 files of about ten writers before and after. The first try refused five sound ones of parquet-mr, whose padding of indexes with no width looked like values: `TestThePaddingOfIndexesWithNoWidthIsNotLeftOver`. Now none differs.

**Open.** A flip that leaves a valid file, as in a name, a bound, or a value in a page with no checksum. Other writers' pages are not held to this rule, since we do not know what they may leave in them.

**What is left is [a limit](../../docs/tables.md#what-a-table-cannot-show).** The damaged file can equal a sound one byte for byte. `test_damage_that_leaves_a_valid_file_is_read_as_pyarrow_reads_it` shows it.

**Still open,** and expected to fail: `test_a_flipped_bit_in_a_page_with_no_checksum_gives_no_other_value`.
