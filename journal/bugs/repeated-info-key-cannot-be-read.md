# A repeated INFO key could not be read

ANNOVAR's key for each allele failed `SELECT *`, with no way round.

**Found by** an independent review of the text readers.

**Cause.** Two values for a key were an error. Also, a list with a key and no value was NULL, as if it were absent.

**Fix.** Values that differ are joined, for a list or a string. For a number the error names a list type. Equal values still count once. A key with no value gives an empty list.

**Cost.** None for other records.

**Test.** `TestAVCFThatHtslibReadsIsRead`.
