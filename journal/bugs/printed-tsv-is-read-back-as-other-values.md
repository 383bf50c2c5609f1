# Printed TSV was read back as other values

The default printed format, given as a table, had the text `\N` for NULL, text for its integers, and doubled backslashes.

**Found by** an independent review of the text readers.

**Cause.** The printer writes PostgreSQL's escapes, which the reader did not know.

**Fix.** A cell `\N` between tabs makes that the table's NULL. The escapes are undone if the sample has no other backslash and no quoted cell. Asking for `null` was the other way, but would refuse our own output.

**A test of the fix** found that pandas and DuckDB can write `\N` with quotes and no escapes, and that their late cells were then changed. A guessed dump now fails at a quoted cell, at a backslash that begins no escape, and at any escape if the sample had none.

**Cost.** A file with no NULL shows nothing: `C:\temp` is valid both ways. It is read as DuckDB reads it, unless `quote=none&escape=backslash` is given.

**Test.** `TestWhatIsPrintedIsReadBackAsItsRows`, `TestQuotesAndEscapesAreUndone`, `TestALateCellThatContradictsGuessedQuotesFails`.
