# Single quotes stayed in the values

`'S1'` kept its quotes unless some value had a comma, so a join on it found nothing.

**Found by** an independent review of the text readers.

**Cause.** `'` was tried only if that changed a row's width.

**Fix.** It is the quote if as many cells as half of the rows are in it, and none is in `"`. DuckDB goes by a single cell, which would strip a quotation in free text.

**A test of the fix** found that a later cell in `"` then kept its quotes. The layout now says that its quote is a guess, and such a cell fails the job.

**Cost.** One more trial of a file that has an apostrophe.

**Test.** `TestQuotesAndEscapesAreUndone`, `TestALateCellThatContradictsGuessedQuotesFails`.
