# One damaged copy of an inventory failed a committed job, and every later command in its location

**How it showed.** Jobs on versitygw had one working file damaged, and their coordinator killed, at a request drawn at random. One ended with "publishing the output: unexpected end of JSON input", and so did its command when it was run again. Who found it was not recorded.

**Cause.** The damaged file was the first copy of an inventory's list. The second copy was read only if the first was gone. An inventory stays until it has been read, so neither a resume nor `--overwrite` got past it.

**Fix.** A copy that the store will not complete, holds back as damaged, or that is no JSON counts as gone, and the second is read. If both are of no use, the message names the uploads to abort, as it does when both have been deleted.

**Test.** `TestTheSecondCopyOfAnInventoryIsReadIfTheFirstIsDamaged` in `internal/location`.

**Cost.** None.
