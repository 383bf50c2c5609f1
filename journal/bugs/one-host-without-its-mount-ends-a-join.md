# One host without its mount ended a join

A job on lab hosts failed if one of them lacked the shared output folder or had it read-only, and could leave half of its files visible.

**Found by.** An independent test of outputs and their locations.

**How it showed.** One host of two had a `tmpfs` in the place of the folder. Its workers staged their files there, where the coordinator could not find them. The job failed within seconds, though the other host could have finished it. Release 08eb69c1 has the bug too.

**Cause.** A host kept its ranks for as long as it answered. And a lost file was noticed only while the others were being published.

**Fix.** With several hosts and an output in a directory, each launch names the folder of the job's log, which no worker writes. A host that lacks it or has it read-only says so, and is avoided like one that gives no answer. If all are avoided, launches stop asking, since a program that writes nothing needs no shared folder. And [all staged files are looked for](partition-that-cannot-be-published.md) before any is published.

**What is left.** A host is asked only at a launch, so workers that lose the mount as they run can still fail the job. The same command then resumes it on the other hosts. A launcher's nodes are not asked.
`node-without-its-mount-fails-a-join.py` in `test/known` shows that. Its first version passed, since the job finishes as soon as one attempt misses that node.

**Cost.** Such a job starts its workers after its plan, where others start them meanwhile.

**Test.** `TestAHostWithoutTheFolderGetsWorkersOnlyIfNoneHasIt` in `internal/platform/launch`.
