# The earlier of two overwrites won on two clocks

An `--overwrite` that was held up replaced the committed output of a later one from a machine with a slow clock, and both had status 0.

**Found by** an independent test of what the manual called a limit.

**Cause.** S3 dates objects in whole seconds. Where that left the order open, the times in the claims decided, though they were of two clocks.

**Fix.** A claim names its clock, by the machine's name and boot. If the store's dates leave the order open, and the other claim is of another clock and has saved a round, the command is refused and told to run again. Commands of one machine go by its clock, as before.

**Why this had been rejected.** To refuse in doubt would have refused any overwrite that follows a short job at once, as in a loop. That holds only if every claim is doubted.

**A first fix** also doubted claims that the store dates in the future, as after a restore, and so refused every try until then. An independent test of it found that. Those are now passed over.

**Cost.** One field. A command is refused needlessly if another machine, or another container, has claimed the location and finished within the two seconds before it.

**Test.** `TestAnOverwriteIsRefusedIfOnlyAnotherMachinesClockCallsItTheLater` in `internal/location`. It replaces a script that allowed either order.

**Claims that name no clock,** as those before 0.3.0, count as another machine's on S3, whose times are coarse. In a directory they are compared by their times as before, which can err only within one tick of the file system's clock. At first they counted as another machine's there too, and an overwrite of a copy that had just been unpacked was refused (`TestAReleasesOutputCanBeOverwritten`).
