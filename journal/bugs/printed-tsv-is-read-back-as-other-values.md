# Printed TSV was read back as other values

The default printed format, given as a table, had the text `\N` for NULL, text for its integers, and doubled backslashes.

**Found by** an independent review of the text readers.

**Cause.** The printer writes PostgreSQL's escapes, which the reader did not know.

**Fix.** A cell `\N` between tabs makes that the table's NULL. The escapes are undone if the sample has no other backslash and no quoted cell. Asking for `null` was the other way, but would refuse our own output.

**A test of the fix** found that pandas and DuckDB can write `\N` with quotes and no escapes, and that their late cells were then changed. A guessed dump now fails at a quoted cell, at a backslash that begins no escape, and at any escape if the sample had none.

**A file with no NULL** was at first read as DuckDB reads it, since `a\\b` is valid both ways. That also hid a likelier case: a long answer whose first NULL comes after the sample, in a column of text, had the string `\N`.
Valid both ways is just when the reader asks. So where nothing in the sample speaks against a dump, a value that a dump would have for another fails the job, and the message names both options.

| Option | Outcome |
|---|---|
| Undo the escapes whenever all backslashes are such | `\nu` and `\times` silently lose a letter |
| Refuse the table if its sample has such a value | It misses late values, and stops jobs that never read the column |
| Print a mark, or quotes as in CSV | It breaks every reader of the documented format |
| Fail at the value, in a column that the job reads | Chosen |

**Cost.** One search for a backslash in each batch of strings. A raw TSV file whose only backslashes look like escapes needs `escape=none`. Files with a quoted cell or any other backslash in the sample are read as before.

**That refused sound files.** A review wrote 14 kinds of raw values, early and late in a file, and 17 of the 28 files were refused. `t`, `n` and `r` begin `tumor`, `normal`, `temp` and `runs`, so `data\tumor.bam` and `\\nas\runs` have only escapes, as has JSON with `\n`.
Now a value does not ask if it is a path of Windows or JSON, and would be neither once undone. That is judged for each value, and never for the table: one false sign there would keep a true dump's escapes.
Four of those files still ask: `LAB\tom`, `$\nu$` and `see C:\temp`, with no other backslash in the sample. The price is that a printed value such as `data`, a tab and `umor.bam` is again read with its escape.
Judging a value takes time too: a column of 4 million such paths took 0.9 s on two workers, and one of such JSON 1.2 s, where both took 0.2 s with 0.2.0. Other backslashes cost nothing, and `escape=none` spares it.

**Test.** `TestWhatIsPrintedIsReadBackAsItsRows`, `TestQuotesAndEscapesAreUndone`, `TestALateCellThatContradictsGuessedQuotesFails`, `TestTextThatMayBeADumpWithNoNullInItsSampleAsks`, `test_printed_tsv_with_no_null_asks_before_it_is_read_back`.

**Still open,** and expected to fail: `test_printed_tsv_with_no_null_is_read_back_with_the_quotes_of_its_values`. The value `"a"` is printed with the bytes that R's `write.table` gives the value `a`, so to ask would stop every file of R's.
Such a cell also says that the file is no dump, so its backslashes stay, also beside `\N`. To ask only where other text is bare would stop files that were typed by hand, which DuckDB, pandas and Polars all read as we do.
