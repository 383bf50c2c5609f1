# Exchanged objects kept a full disk full

A job that had sent its rows through a directory and filled the disk could not be resumed there, even with the disk to itself.

**Found by** an independent test on a small disk. After two tries, 92 of 110 MiB were such objects.

**Cause.** A resume removes the state of rounds that are not saved, by the round in each name. Exchanged objects have none, and were taken for those of round 0.

**Fix.** A resume removes all that it has listed. They are of earlier workers.

**Cost.** None.

**Test.** `TestAResumeFreesWhatEarlierWorkersHaveExchanged` in `internal/location`.
