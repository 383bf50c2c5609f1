# A sealed file needed its room twice

In a directory with room for 1.2 outputs, one worker's death made publishing fail for good, after `--overwrite` had removed the earlier output.

**Found by** an independent test on a small disk.

**Cause.** A dead worker's seal is published as a copy of its file's first bytes, since the worker may only be paused. The whole copy was made beside the file, and only after the earlier output had gone.

**Fix.** The copies are made first, four at a time. Each 8 MiB that are durable in a copy become a hole in the staged file. All publishers share one copy, and none writes a block of zeros to it. So a publisher that is paused or dies needs no record of how far it came: a hole that it reads is already in the copy, and any other bytes are right however late it writes them.

| Not chosen | Why |
|---|---|
| Cut the file under a lock | Some network file systems lock only for their own machine, and a paused writer would then add to a published file |
| Take the copy's size for its progress | After a loss of power the size may be durable without the bytes |
| A mark for each step | Another machine may see the hole before the mark, and write zeros |

**What is left.** Without holes, as on macOS or under a backup by hard links, the file still needs its room twice. The job then fails with the earlier output whole.

**Cost.** The bytes pass through the coordinator, where some file systems only shared blocks. Such a copy is hashed even with `--recheck never`, since nothing else would show that half of it was lost.

**Tests.** `TestAnOpenSealIsCopiedBeforehandAndNeedsItsRoomOnce` and three beside it in `store/internal/dirstore`.
