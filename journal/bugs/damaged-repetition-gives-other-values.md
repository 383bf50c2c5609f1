# One flipped bit in an input's footer could give other values, with status 0

**How it showed.** An independent tester flipped each of 7,944 bits in the footers and page headers of two files. Those that made an optional column required turned the prices 0, 1000 and 2000 into garbage. pyarrow refused the file. DuckDB gave the same garbage. A few other flips changed a name or dropped an annotation.

**Cause.** A footer has no checksum. In a page of version 1, only the schema says whether levels come before the values, so they were read as values.

**Fix.** A chunk is refused if its histogram counts its values under one more level than the schema has. A page of a required column is refused if it is exactly the levels of a column without NULLs, and then all of its values.

**Test.** `TestAnOptionalColumnThatTheFooterCallsRequiredIsDamaged`, and `TestRequiredValuesMayLookLikeLevels` for what must still be read. A tester of the fix got a sound file refused, in which fastparquet's padding stood for a last value: `TestFastparquetsPaddingIsNotTakenForALastValue`.

**Cost.** A comparison of a few bytes for each page of a required column.

**Open.** Without a histogram, a page with NULLs, a nested one, one of booleans or one that is read as a stream can still pass: `TestGapADamagedFooterIsNotAlwaysNoticed`. To refuse every page with bytes left over would refuse sound files, since fastparquet pads its pages.
No reader can notice a flip that makes another sound file, as one in a column's name does.

**Looked at again, and left.** A page with NULLs could be recognised by decoding its first bytes as levels. But sound pages can have those bytes too, such as two strings of which the first is `\x03\x01`, and no such check helps with a name or an annotation. Only a checksum that the store keeps can show this damage.
