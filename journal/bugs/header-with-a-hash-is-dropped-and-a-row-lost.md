# A header with a hash was dropped, and a row lost

A header such as `# chrom,pos` or `#id` was taken for a comment, and the first row for the header.

**Found by** an independent review of the text readers.

**Cause.** One `X` or `NA` in the next row counted as proof that it was a header, and widths were compared before a last delimiter was allowed for. `comment=#` and `header=false` dropped such lines unseen.

**Fix.** A `#` line of the table's width is dropped only if the next fits none of the types below it, placeholders aside. Otherwise it is the header, or the job asks. Lines that are dropped are reported. It is part of [comparing whole readings](../comparing-readings-of-text.md).

**Cost.** A comment above one column of text now needs `skip`.

**Test.** `TestALineWithAHashIsDroppedOnlyIfItIsNoHeader`, `TestLinesAboveATableAreReported`.
