# A `--report` that named an input emptied it

**How it showed.** An independent review gave a file of the left table as `--report`. The command emptied it and was then refused with status 2, which says that nothing was changed.

**Cause.** The report is emptied before the tables are listed, and was only checked against `--out`. Likewise `--events` appended to an input, and a command line that was not understood wrote its refusal over one.

**Fix.** `--report`, `--events` and `--html` refuse a file that begins as Parquet does, or that is the program, a table, its `@FILE`, `--faults` or `--env-file`. Any other file in an input's directory may still be the report.

**Test.** `TestACommandWritesNoFileOfItsOwnOverAnInput`.

**Cost.** A Parquet file that is no input is refused too, since the inputs are not known yet. No report is written for that refusal. Other files that a program of your own reads are not known to the command.
