# A bad log entry was never written anew

An entry with one lost or damaged object stayed so, and a second fault then cost the job its saved rounds.

**Found by** a review of what [the log's copies](one-bad-log-entry-costs-saved-rounds.md) had left.

**Cause.** Only a missing copy was written again. The first object was not even read while its copy was sound.

**Fix.** A missing object is created again. A damaged one gets a spare beside it, which is read only if neither of the two is sound and one is damaged. A takeover mends what it has met. A resume reads both objects of every entry.

**Not chosen.** To write over the damaged object: a write that comes late could replace an entry of a restored log. To read both objects at a takeover, whose workers are waiting.

**Cost.** A resume makes two more reads for each entry. A run without faults makes none.

**Test.** `TestAMendedEntryOutlastsASecondFault` in `internal/joblog`.
