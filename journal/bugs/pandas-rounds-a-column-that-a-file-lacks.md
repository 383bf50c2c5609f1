# pandas rounded large integers in a column that one of the table's files lacked.

**How it showed.** An independent review read 2^55 + 1 back as a float.

**Cause.** The dtype became `Int64` only for an outer join. A file that lacks the column brings NULLs too, as does one of another writer.

**Fix.** The dtype allows for NULL unless every file with rows has the column and none in it.

**Test.** `TestPandasIsToldOfTheNullsThatOtherFilesBringAndOfEveryTime`.

**Cost.** None.
