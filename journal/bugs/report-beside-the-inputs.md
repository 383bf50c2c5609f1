# A join whose report or events lay in an input's directory could not be run again

**How it showed.** An independent review gave `--left variants --report variants/run.json`. The job was exact. The same command was then refused, since `run.json` "was changed".

**Cause.** A job was known by every file that its tables' listings had, also by those that it went on to skip as not Parquet.

**Fix.** Files that have another suffix than Parquet's, and neither begin nor end as Parquet does, are skipped before the job's inputs are named.
A file without a suffix still counts, since whole tables have such names and each would cost a request.

**Test.** `TestAReportAndEventsBesideTheInputsAreNoChangeOfThem` in test/cli.

**Cost.** One or two small reads for each file with another suffix, whenever the inputs are listed. An earlier version's job has such files among its inputs, but
[its command is refused anyway](resume-keeps-an-earlier-versions-wrong-rows.md). `status`, `verify` and `--overwrite` work as before.
