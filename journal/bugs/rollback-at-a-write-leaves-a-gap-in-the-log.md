# A rollback at a write left a gap in the log

A store that went back to an earlier state between a coordinator's check of the log and its next write got the next command refused.

**Found by.** It was reported among the leads of earlier testing, with no script.

**Cause.** The entry landed beyond the end of the restored log. The writer noticed and failed, but left it there, and the next command took the gap for lost entries.

**Fix.** The writer takes the entry back, which it has never confirmed. It does so behind a fence, and only if one listing shows no entry just before it and none after it. A mount that was away for a moment therefore costs no entry.

The reader cannot pass over such a gap. It looks just like lost entries, whose rounds an operator could still restore. So if the writer dies at that moment, the next command is still refused, and says which entries to remove.

**Cost.** None to other jobs.

**Test.** `TestAnEntryThatIsWrittenAsTheStoreGoesBackLeavesNoGap` in `internal/joblog`.
