# A report on standard output emptied the user's log

`--report /dev/stdout >> nightly.log` cut that log to nothing, with status 0.

**Found by** an independent test of the operator's tools. Release 08eb69c1 has the bug too.

**Cause.** The name was opened anew, which truncates a file and has an offset of its own.

**Fix.** A report, or the page of `lockstep report`, goes to the stream itself if its name leads to the file of standard output or standard error.

**Cost.** Such a stream gets no first report at an interrupt, since the last could not replace it.

**Test.** `TestAReportOnStandardOutputIsAddedToTheLogThere` in `cmd/lockstep`.
