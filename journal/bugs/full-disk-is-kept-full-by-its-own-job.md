# A job that failed on a full disk kept it full

A job that had failed on a full disk could not resume, because its own unsaved files kept the disk full.

**Found by.** An independent review of the promises.

**How it showed.** A join that needs 66 MiB failed three times on a disk of 100 MiB that was half full. With the disk to itself it failed four more times, and held 98 MiB. In one run of seven it did finish.

**Cause.** The files of attempts that were never saved are removed only after the commit. So each try at a round needs its room again.

**Fix.** A command that resumes a job in a directory lists the staged files whose names no saved round has, and the checkpoints and spills of rounds that are not saved. It then writes its entry in the log, and only if that succeeds removes what it had listed.

The entry is the fence. If an earlier coordinator has saved any of those files meanwhile, it has taken the entry's number, and the command looks again. Afterwards none can, and all earlier workers are barred. No later file has a name on the list, so a removal that comes late does no harm.

| Other options, reasoned only | Why not |
|---|---|
| Remove them as the job fails | Without an entry nothing is fenced, and a full disk takes none |
| Remove them at every takeover | A coordinator that follows a failed one keeps its workers, whose files may yet be saved |

**Within one run.** The same rule now serves the entry that ends an attempt, if that is given up or its round has lost a worker. The coordinator lists the staged files that no entry saves, writes the entry, and removes them. It compares handles, since a replacement stages the same names as the worker before it. It lists only before its first try at the entry: by a second, a successor may have found the first and begun the next attempt. `TestAnAttemptThatIsGivenUpFreesItsRoomWhileTheJobRuns` shows it.

**What stays.** Checkpoints and spills stay until the job commits or is resumed, and so do the files of another job that `--overwrite` replaces. On S3 all of them wait for the job's success. [A reserve](full-disk-keeps-its-unsaved-files.md) makes room for the entry.

**Cost.** Two listings when a job is resumed.

**Test.** `TestAResumedJobFirstRemovesWhatItHadNotSaved` in `test/api`.
