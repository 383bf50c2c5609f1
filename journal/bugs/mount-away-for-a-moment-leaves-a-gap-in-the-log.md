# A mount that was away for a moment left a gap in the log

A job wrote log entries below the bare mount point while its file system was unmounted, and could never be resumed afterwards.

**How it showed.** An independent test of the operator's tools unmounted the output for one round. The job went on confirming rounds. After a Ctrl-C its command failed, since an entry was gone.

**Cause.** A write to a directory makes whatever directories are missing, and the claim is read only every 5 s. An entry's second copy went to the same wrong place.

**Fix.** In a directory, an entry counts only once it has been seen there together with the one before it. Otherwise the job fails and names the cause, and the same command resumes it once the mount is back.

**Not built.** Remembering the directory's device would fail a job after a harmless remount.

**What is left.** The files that went below the mount point stay there. If only checkpoints did, they count as lost, and are computed again.

**Cost.** Two reads of a local file for each entry. S3 has none.

**Test.** `TestNoEntryCountsThatWasWrittenWhileItsFileSystemWasAway` in `internal/location`.
