# A gzip file that was cut to nothing passed

A `.jsonl.gz` or `.bed.gz` of no bytes counted as a file with no rows.

**Found by** an independent review of the text readers.

**Cause.** The packing went by the first bytes alone.

**Fix.** An empty file whose name states a packing is cut short. Zeros after a gzip member stay refused, though `gzip` ignores them: a crash while a member is appended leaves just that.

**Cost.** None.

**Test.** `TestACompressedFileWithNoBytesIsCutShort`.
