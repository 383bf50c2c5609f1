# `--report` emptied an input

A `--report` that named a file of a table of text emptied it, even in a dry run, and the query then succeeded without its rows.

**Found by** an independent review of the operator's tools.

**Cause.** The check listed what is known to be an input: a Parquet file, or one that the command line names. Tables of text came later.

**Fix.** One function, `checkOwnFile`, lists what is known to be safe, for every command and for `--events` and `--html` too: a file that is new, empty, a standard stream, or what the same flag writes. `run` had that rule already.
JSON rows that have a `status` no longer pass for a report. Our first fix still took a single such row for one.

**Cost.** A script that fills its report with a placeholder must empty it instead.

**Test.** `TestACommandWritesNoFileOfItsOwnOverATableOfText`. Three tests that wrote over other text now expect it to stay, or begin with an earlier report.
