# A full disk keeps its unsaved files

A job cannot resume on a volume with no free byte, though removing its own unsaved files would let it finish.

**Found by.** An independent test of the fixes to resuming. Release 08eb69c1 has the bug too. Nothing is lost, and 64 KiB of room were enough in that test.

**Cause.** A coordinator writes its takeover to the log before it removes those files.

**Fix.** An unfinished job in a directory keeps a file of about 140 KB, `reserve`. A command that resumes the job removes it, writes its entry, removes the unsaved files, and writes one of half the size. We first wrote the same size again, and the job then lacked just the room of that entry.

The order cannot simply be turned round: until the takeover is logged, an earlier coordinator that is only paused may still save a round with those files.

**Cost.** One more synced write for each coordinator.

**Test.** `TestAnUnfinishedJobKeepsRoomToBeResumed` in `test/api`, and `TestAResumeFreesTheReserveBeforeItsEntry` in `internal/location`. The script that showed the bug on a full tmpfs now passes.
