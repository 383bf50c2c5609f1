# A moment of I/O errors refused a job

A write to a directory failed with "file exists" if an I/O error hit both its sync and the removal of its temporary file.

**Found by** an independent test of the operator's tools. It showed as status 2. Release 08eb69c1 gives up at the first error.

**Cause.** All tries used one temporary name, which must be new.

**Fix.** Each try takes another, and removes the earlier files too. To write to the old file again would be wrong: it may be linked to the key already.

**Cost.** None.

**Test.** `TestAWriteOutlastsAnIOErrorThatLeavesItsTemporaryFile` in `store`.
