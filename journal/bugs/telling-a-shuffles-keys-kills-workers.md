# After a fault, a shuffled right join with millions of keys can kill small workers

A short outage of one worker got all workers of a shuffled right join killed for their memory, and so did each resume.

**Found by.** An independent review of the promises.

**How it showed.** The join had 48M distinct keys on four workers of 256 MiB. One lost the store for 5 s in the last round. Without the fault each needs about 150 MiB.

**Cause.** The late rank had saved no match flags, so the keys were sent to its buckets again. Their sender remembers each distinct key of a morsel, with no bound (`sorter.remember`). A shuffle's morsel is sized by its stored bytes, and had 12M keys.

**Fix.** It remembers 4 MiB of a shuffle's keys, and of a lookup's as many as a wave has room for in this round's plan. Then it forgets them, and may send some twice, which sets no other flag.
Keys that a lookup has kept are used only if they fit that bound, so that all makers of a morsel give the same pieces.

**Rejected.** A bound of 4 MiB for lookups too would switch off, for most waves, the check that a telling has just the keys that were asked for.

**Cost.** That check is left out for a wave that was planned for larger workers. The one at the end of the step remains.

**Test.** `TestAReflaggingRemembersNoMoreKeysThanItHasRoomForWhetherItReadsThemOrNot`.
