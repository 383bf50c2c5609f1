# A dry run passed an output that could not be written

A dry run ended with status 0 for a user who may not write to the output's directory, and the run was refused.

**Found by.** An independent test of the command. Release 08eb69c1 has the bug too.

**Cause.** Only the claim tested the right to write, and a dry run writes none.

**Fix.** A dry run asks the kernel whether it may write to the directory, or to the nearest one above it that exists. A finished job needs no such right. S3 cannot be asked without a write.

**Cost.** None.

**Test.** `TestADirectoryIsKnownToBeClosedWithoutAWrite` in `internal/location`.
