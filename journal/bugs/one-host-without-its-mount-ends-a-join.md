# One host without its mount ended a join

A job on lab hosts failed if one of them lacked the shared output folder or had it read-only, and could leave half of its files visible.

**Found by.** An independent test of outputs and their locations.

**How it showed.** One host of two had a `tmpfs` in the place of the folder. Its workers staged their files there, where the coordinator could not find them. The job failed within seconds, though the other host could have finished it. Release 08eb69c1 has the bug too.

**Cause.** A host kept its ranks for as long as it answered. And a lost file was noticed only while the others were being published.

**Fix.** With several hosts and an output in a directory, each launch names the folder of the job's log, which no worker writes. A host that lacks it or has it read-only says so, and is avoided like one that gives no answer. If all are avoided, launches stop asking, since a program that writes nothing needs no shared folder. And [all staged files are looked for](partition-that-cannot-be-published.md) before any is published.

**What that left.** A host was asked only at a launch, and a launcher's nodes never. And while the only good host restarted, both were avoided, so launches stopped asking: that job failed after 11 s.

**Second fix.** The worker looks for the log's folder itself, around each write and after each read that fails. If that is missing or read-only, it says so and is replaced as after a death, with no strike against its work.
So nothing is written below a bare mount point, and no sound object is reported lost. If no worker has had the folder for a minute, the job fails and names a machine.
We did not look at the worker's start instead, since that would end a program that never uses its output.

| On the real system, once each | Before | After |
|---|---|---|
| Every other worker of a launcher lacks the mount: a shuffle, one through the store, a Python program | All three fail | 2, 1 and 13 s |
| The good host is away for 8 s | Fails | Exact in 30 s |
| A host loses the mount in mid-job; a node has it read-only | Exact, in these runs | Exact |
| No node has it, and the program writes nothing | 1 s | 1 s |
| No node has it, in a join | Fails in 1 s, and blames the store | Fails in 61 s, and names the mount |

**Cost.** A job on several hosts starts its workers after its plan, where others start them meanwhile. A write to a directory has two more `access` calls. A scheduler may put the replacement on the same node, which costs another launch each time.

**Tests.** `TestAHostWithoutTheFolderGetsWorkersOnlyIfNoneHasIt` in `internal/platform/launch`, `TestAWorkerWithoutTheMountNeitherWritesNorFindsAnythingLost` in `internal/worker`,
and `TestWorkersWithoutTheMountEndAJobOnlyIfNoneHasItForAMinute` in `internal/coordinator`.
