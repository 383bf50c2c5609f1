# Damage to an inventory that left it JSON went unnoticed

**How it showed.** An independent tester killed a job on versitygw as it completed `_SUCCESS`, and flipped one bit in the first copy of its inventory's list. The same command, and one with `--overwrite`, then failed every time with "is not an upload to S3".
That failure ended when such an upload came to count as gone, for the sake of jobs that are copied between stores. The upload was then not destroyed, as it already was not after a flip in its key or id. In the simulation, the earlier `_SUCCESS` could still land after the next job had finished.

**Cause.** [The second copy was read](damaged-inventory-blocks-a-location.md) only if the first was no JSON. A list is published by a job that does not know what was staged, so the store cannot check it, and it had no hash of its own.

**Fix.** A list holds a hash of the uploads that it names. A copy that does not match counts as gone, and the second is read.

**Test.** `TestTheSecondCopyOfAnInventoryIsReadIfTheFirstIsDamaged`, with a changed key and a changed id, `TestNoFlippedBitChangesWhatAListNames` and `TestAListIsReadWithItsHashOrAsAnEarlierReleaseWroteIt`, in `internal/location`.

**Cost.** The list has a new format. One of an earlier build is still read, unchecked. An earlier build takes a new one for damaged, and refuses the location if a job was stopped there while it published.
