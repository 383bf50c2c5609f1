# A node without the shared mount said that an input had been removed

If the tables lay on the output's mount, one worker on a node without it failed the join, with advice that threw the saved rounds away.

**Found by** an independent test of the fixes. Release 08eb69c1 has the bug too.

**Cause.** [The fix for lost mounts](one-host-without-its-mount-ends-a-join.md) watched only the output, and a step reads its input first.

**Fix.** If a step fails for an object that is not found, its worker looks for the output's folder. Without that, it is replaced and nothing is held against its work. [Another mount with the tables](node-without-the-inputs-mount-fails-a-join.md) needed a fix of its own.

**Cost.** None.

**Test.** `TestAnInputThatAWorkerWithoutTheMountMissesIsNotTakenForRemoved` in `internal/worker`.
