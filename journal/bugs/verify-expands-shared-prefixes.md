# `verify` called a sound file damaged, if one of its pages stood for over 4 GiB.

**How it showed.** pyarrow wrote 4,500 equal strings of 1 MiB in `DELTA_BYTE_ARRAY`, as one page. The join was exact, and the check ended with "slice bounds out of range". Who found it was not recorded.

**Cause.** In that encoding a value begins with a part of the one before, so a page's size says nothing of its values'. `verify` expanded it whole, with offsets of 32 bits, and without asking whether a worker had the room.

**Fix.** It decodes such a page in pieces of about 1 MiB.

**Test.** `TestAPageOfSharedPrefixesIsNeverExpandedWhole`.

**Cost.** None.
