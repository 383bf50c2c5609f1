# Zeroed blocks in a plain file lost rows

A hole of zeros whose ends fell in one column became a value, and 2,000 rows were gone.

**Found by** an independent review of the text readers.

**Cause.** Only the first 1,024 bytes were searched for a zero.

**Fix.** All text that a reader passes is, comments too. A run of 128 fails, and so does a zero that ends the file. A shorter run may be the padding of a value.

**Cost.** One more search of text that is in the cache: [the figures](../comparing-readings-of-text.md#cost).

**Test.** `TestAHoleOfZerosFails`.
