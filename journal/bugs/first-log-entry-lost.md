# A takeover took the loss of the log's first entry for an emptied location

**How it showed.** An independent tester removed a running job's first log entry and killed its coordinator. The next one said that the location "was emptied, moved or given to another job", and destroyed the job's staged files and checkpoints, so putting the entry back did not help. If the job was publishing under `--overwrite`, the same command was then refused for a file that "is not known to be a job's output". No wrong row was written.

**Cause.** A takeover that read an empty log did not look whether later entries were listed, as it does for any other log.

**Fix.** It looks, and names the entry. The job's files stay. The listing may be from before an emptying, so it reads its claim once more first. A command with `--overwrite` that is refused for the files of a job whose log is unusable now says what is wrong with that log.

**Tests.** `TestALostFirstEntryIsNamedAndTheJobGoesOnOnceItIsBack` and `TestALocationThatIsEmptiedAsATakeoverReadsItIsNotTakenForALostEntry` in `internal/location`.

**Cost.** A few requests as such a takeover fails. One that comes in the middle of an emptying, with the claim and later entries still there, names the entry, and leaves the job's uploads for the next job to destroy.

**Second fix.** A log whose only entry was lost still looked like an emptied location. Each entry now has [a copy](one-bad-log-entry-costs-saved-rounds.md): `TestALogWhoseOnlyEntryIsLostIsNoEmptiedLocation`.

**Rejected.** Having `Abandon` keep the files of a job that has later entries. It runs only once the claim is lost, and an entry may land after an emptying.
