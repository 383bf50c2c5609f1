# Spark's directories of text were refused

`part-*.json` got a false message, and an empty first part of CSV refused its table.

**Found by** an independent review of the text readers.

**Cause.** Every `.json` in a directory was a note, and every empty CSV file a failed export.

**Fix.** Files named `part-` and a number are data, and an empty one beside `_SUCCESS` has no rows. The refusal for other names gives `format`.

**Cost.** One request for each empty file.

**Test.** `TestNoFileIsLeftOutOrCountedTwiceByItsName`.
