# Workers were killed for their memory while they decoded one very long list.

**How it showed.** An independent review put 40 million numbers in one row. Eleven workers were killed, and the job blamed one that stopped answering.

**Cause.** A row's size was checked only after it had been decoded.

**Fix.** A list is decoded in parts, and reading stops as soon as the row's lists together pass the limit. The scan of keys, which reads a filter's columns, has the limit too.

**Test.** `TestARowThatIsTooLargeIsNotDecodedToItsEnd`.

**Cost.** The message gives the limit, but not the size of the row.
