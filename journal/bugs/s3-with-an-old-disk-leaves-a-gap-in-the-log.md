# S3 with an old disk leaves a gap in the log

If an S3 server came back some rounds old, the job went on confirming rounds beyond a gap in its log, and none could be resumed.

**Who found it.** An independent tester of the core, on real processes.

**How it showed.** After Ctrl-C, and even after a success, `status` and the same command failed for good.

**Cause.** Only in a directory did a writer look for the entry before its own.

**Fix.** [The rule for a restored log](restored-log-takes-a-frozen-runs-entries.md) holds for every store. The job fails, and resumes from what the store has. At first a takeover of a location that was being emptied then blamed the store, which the model of locations caught. It now looks at its claim.

**Cost.** Two reads for each entry.

**Tests.** `TestAnEntryCountsOnlyAfterTheOneThatItsWriterKnew`.
