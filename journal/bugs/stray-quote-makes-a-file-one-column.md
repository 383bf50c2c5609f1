# A stray quote made a file one column

A file with tabs or semicolons that had one cell such as `"big" deletion`, or was cut within quotes, was read as one column, so its rows were NULL beside other files.

**Found by** an independent review of the text readers.

**Cause.** A delimiter whose trial had a flaw could not win. The comma stayed, which the file did not have, and under which the quote opened no cell.

**Fix.** A flawed reading of several columns beats one column, and its flaw is the error. Text with tabs is read without quotes if no cell is properly quoted. It is part of [comparing whole readings](../comparing-readings-of-text.md).

**A wrong try.** The first version let `'` win whenever it gave more rows than `"`, so a cut file with an apostrophe kept all its quotes. The drawn test found that.

**Cost.** A TSV file with both stray and proper quotes now needs `quote=none`.

**Test.** `TestAStrayQuoteDoesNotMakeOneColumn`.
