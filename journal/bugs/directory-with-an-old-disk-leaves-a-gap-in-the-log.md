# A directory with an old disk leaves a gap in the log

If a file system came back some rounds old under a running job, the job made a gap in its log and could never be resumed.

**Who found it.** An independent tester of the core, on real processes.

**How it showed.** The job failed and said to run it again. That command failed with "the log entry is gone".

**Cause.** The writer looked for the entry before its own only after it had created its own.

**Fix.** [The rule for a restored log](restored-log-takes-a-frozen-runs-entries.md): it looks first too. The search for gaps now covers `log-copy/` as well, and its error says how to go on.

**Cost.** One more read for each entry.

**Tests.** `TestAnEntryCountsOnlyAfterTheOneThatItsWriterKnew`.
