# One column whose values have a delimiter lost two lines

One column of `A|G`, or R's column with row names, lost its header as a title and its first row as the header.

**Found by** an independent review of the text readers.

**Cause.** The wider split won, and any row of strings below a title was a header. Likewise a file with no header lost a first row that had an `X` or an `NA`.

**Fix.** After a title the job asks, unless types prove the header, or an empty line or tabs show the title. `--format csv` quotes such values if there is one column. It is part of [comparing whole readings](../comparing-readings-of-text.md).

**A wrong try.** Types first "proved" a header over `C|T`, since `T` is a boolean. It is now a placeholder.

**Cost.** A title directly above a CSV of text alone now needs `skip`.

**Test.** `TestALineWithOneCellIsDroppedOnlyIfItIsATitle`, `TestRivalReadingsNameTheOptionThatDecides`.
