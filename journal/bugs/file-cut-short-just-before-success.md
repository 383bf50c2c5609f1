# A file that was cut short just before `_SUCCESS` passed

A job ended with status 0 though one of its files had been emptied between its last listing and `_SUCCESS`.

**Found by.** An independent test of outputs and their locations.

**How it showed.** A proxy truncated a file as the request to publish `_SUCCESS` passed. The command reported success, and `status` at once said that the job had failed. Release 08eb69c1 has the bug too.

**Cause.** The [listing after `_SUCCESS`](file-lost-just-before-success.md) compared names alone.

**Fix.** It compares sizes too, and takes `_SUCCESS` back. The same command then makes the file again. A coordinator that took over after `_SUCCESS` had the same mistake, and now fails.

**Cost.** None.

**Test.** `TestSuccessIsTakenBackFromAFileThatWasCutShortJustBefore` and `TestATakeoverFindsNoSuccessOverAFileThatWasCutShort` in `internal/location`.
