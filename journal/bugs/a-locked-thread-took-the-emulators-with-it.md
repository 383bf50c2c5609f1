# A test's locked thread took another test's processes with it

**Seen.** Once, under load, `TestAPythonProgramRunsUnderTheEmulatorWithItsRequirements` ran its first job, and then found all three sandboxes gone. It passed alone.

**Cause.** The emulators are started with `Pdeathsig`, which follows the *thread* that started them, and not the process. The tests' S3 server knew that, and locked its thread. But it never unlocked it,
and Go ends a thread whose goroutine returns while it is locked. So when one test stopped its server, it could end the thread from which another had started its emulators.

**Evidence.** The failed run kept no log of the emulators, so this is inferred from all three going at once. A program of ten lines with the same pattern lost 19 of 20 children, and none with the unlock.

**Wrong guess.** The log had "Bad Gateway" beside the failure, which comes from the S3 server and is in passing runs too.

**Lesson.** `LockOSThread` without its unlock is a way to end a thread, and no process that uses `Pdeathsig` can afford that. The product's own two uses unlock.
