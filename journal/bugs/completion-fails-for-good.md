# An upload whose completion the store always answered with 500 failed every resume

**How it showed.** An independent review removed an upload's directory on versitygw while a part was being written. The server made the directory again without its attributes, and answered each completion with "retrieve part internal crc64nvme: no such key". Removing the attribute `user.checksums` from that directory does the same.

**Cause.** A 500 was only ever a reason to try again.

**Fix.** After a minute of them, the store is given a new upload of one byte to complete. If it does, and fails on the old one once more, that is aborted. Only if the store confirms the abort, and the object is absent, is the file damaged and made again. A store that fails on every completion keeps its saved rounds.

**Test.** `TestAnUploadThatAlwaysFailsInsideTheStoreIsLostOnlyOnceItCannotLand` in `store`. On versitygw itself, such an upload was reported as damaged after 62 s.

**Cost.** The minute, and the rounds from the file's own on.
