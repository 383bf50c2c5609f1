# VCFs that htslib reads were refused

An unknown `Type`, a tab after a record, or a Latin-1 byte in a column that was not read refused a file, and no option helped.

**Found by** an independent review of the text readers.

**Cause.** The reader was stricter than htslib.

**Fix.** An unknown type is text, and one last tab is allowed. Text that is not UTF-8 fails only if a wanted string has it, except in JSON.

**Cost.** None.

**Test.** `TestAVCFThatHtslibReadsIsRead`, `TestAColumnThatIsNotReadMayBeInAnotherEncoding`.
