# A damaged report gave other counts

One flipped bit in a job's stored report changed what `status` and the same command said of it.

**How it showed.** An independent test of the operator's tools changed a digit. Both said with status 0 that the output had 3,000 rows, of 1,000.

**Cause.** The report is preferred to the log, and unlike the log had no hash.

**Fix.** Its last member is a hash of the text before it. A report that fails it counts as missing, so the log is used. It is still the same JSON object to earlier releases. Their own reports have no hash, and are believed as before.

**Cost.** None.

**Test.** `TestNoDamageChangesWhatAReportSays` in `internal/location` flips every bit in turn.
