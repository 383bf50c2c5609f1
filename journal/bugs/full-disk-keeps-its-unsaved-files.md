# A full disk keeps its unsaved files

A job cannot resume on a volume with no free byte, though removing its own unsaved files would let it finish.

**Found by.** An independent test of the fixes to resuming. Release 08eb69c1 has the bug too. Nothing is lost, and 64 KiB of room were enough in that test.

**Cause.** A coordinator writes its takeover to the log before it removes those files.

**Still open.** No fix has been built. The order cannot simply be turned round: until the takeover is logged, an earlier coordinator that is only paused may still save a round with those files. A fix left to try is a small reserve file, which a resuming command removes to make room.

**Test.** `test/known/testdata/slow/full-disk-keeps-its-unsaved-files.py` is expected to fail.
