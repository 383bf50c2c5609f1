# Numbers were printed as their bytes

A half float, a decimal of over 38 digits and an interval were printed as blobs.

**Found by** an independent review of the text readers.

**Cause.** Every opaque type was spelled as bytes. Also, a table showed the strings `NULL` and `'NULL'` alike.

**Fix.** The printer spells these from their stored form. Only what is bytes, such as a geometry, stays so.

**Cost.** None.

**Test.** `TestNumbersThatNoFunctionTakesArePrintedAsNumbers`, `TestATableTellsNULLFromTextThatLooksLikeIt`.
