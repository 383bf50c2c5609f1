# A job that was paused as it removed a directory's `_SUCCESS` removed a later job's instead

**How it showed.** An independent review held the system call back for 6 s, in which another job replaced the output and ended with status 0.

**Cause.** The store looked at the file, and then unlinked whatever had its name.

**Fix.** A remover makes a directory of its own, looks at the file, and renames it into that directory. Whoever publishes a name first destroys those directories, so a late rename fails. We did not lock the directory, since a frozen holder would stop every takeover and every later job.

**Test.** `TestARemoverThatWakesLateLeavesWhatWasPublishedSince` in `store`.

**Cost.** A few more system calls. A remover that is killed leaves a hidden directory until the name is next published.

**Since.** The bin is now [the fence of every removal](../fenced-removals.md) in a directory, and is made before the job reads its claim.
