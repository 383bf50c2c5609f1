# A standby in another directory failed a program

A standby that took over a Python job with a relative input ended it, saying that the input had no files or had changed.

**Found by.** An independent test of the operator's tools, which started the standby as a daemon is started.

**Cause.** Each coordinator listed the declared URLs in its own working directory.

**Fix.** All of them list from the directory that [the first plan records](worker-in-another-directory-reads-no-input.md). So do the relative lines of an `@FILE`.
The directory is put in front only after a glob has been cut from its root, since its own name may have a `[`.

**Cost.** The directories above a relative input are now watched for moves, as those above an absolute one were.

**Test.** `TestACoordinatorInAnotherDirectoryWatchesTheSubmittersInputs`.
