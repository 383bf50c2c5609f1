# A resume with less memory dies of its saved build

A join that was begun with 4 GiB and is resumed with 256 MiB has its workers killed, though a new job of 256 MiB succeeds.

**Found by** an independent test of the engine. 08eb69c1 has it too.

**Cause.** A saved pass is read from the store as one object, and its rows were counted only after that. A pass of a worker of 4 GiB was larger than all memory of the new one.

**Fix.** A rank's share already said how much memory its saved buckets take. If that is more than its room, it now reports the overflow and reads nothing. The step then spills.
The same holds for a resume on fewer workers.

**Cost.** None without such a resume. If the number of workers changes too, the share's figure takes a pass to be spread evenly over its buckets.

**Test.** `TestAWorkerReadsNothingOfSavedBucketsThatCannotFit`.
