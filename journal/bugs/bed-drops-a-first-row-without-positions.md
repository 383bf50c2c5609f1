# BED dropped a first row with no positions

A first row with `NA` or nothing for its positions was taken for a header.

**Found by** an independent review of the text readers.

**Cause.** A header was any row with no digit there, which also refused `start_hg38`.

**Fix.** A header has two different names there, of which neither is a placeholder. `track` may have a tab after it.

**A wrong try.** A spreadsheet's title with its tabs then became a row, as a comparison of variants showed. It is now left out and reported.

**Cost.** None.

**Test.** `TestOnlyTwoNamesMakeAHeaderOfBED`.
