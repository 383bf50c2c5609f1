# Partition values that are not UTF-8 all became one string.

**How it showed.** An independent review joined on `name=M%FCller` and `name=M%F6ller`, and neither found its partner.

**Cause.** A value reached the workers as JSON, with its escapes undone, and JSON replaces such bytes.

**Fix.** A value keeps its escapes, and plans [keep all bytes](filter-that-is-not-utf8.md).

**Test.** `TestPartitionValuesAndFiltersKeepBytesThatAreNotUTF8`.

**Cost.** None.
