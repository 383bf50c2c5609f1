# A misplaced copy hid the sound log entry

If an object in `log-copy/` held another entry's bytes, the job could not resume, though `log/` was whole.

**Found by** an independent test of the fixes, which copied an entry over its neighbour's copy, as a misdirected write would.

**Cause.** The reader took the first of the two objects whose hash matched. The entry's number and job were checked only when it was applied, too late to try the other object.

**Fix.** The reader checks them with the hash.

**Cost.** None.

**Test.** `TestAnEntryOutlastsAnotherEntrysBytesInEitherOfItsObjects`, which also tries the same entry of another job.
