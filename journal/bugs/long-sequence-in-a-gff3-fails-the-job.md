# A long sequence in a GFF3 file failed the job

A sequence on one line counted as a row that was too long.

**Found by** an independent review of the text readers.

**Cause.** Every line was held whole before it could be passed over.

**Fix.** Beyond 64 KiB, a line that has only letters no longer grows. A sample ends soon after the features.

**Cost.** Each range that begins within such a line reads on to its end.

**Test.** `TestASequenceOnOneLineIsNotHeld`.
