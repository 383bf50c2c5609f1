# A pause of all workers replaced them

Workers that were all paused for 7 s were all replaced, so a step that was longer than the time between such pauses never finished.

**Found by** an independent test of the fix for [the deaths of all workers](deaths-of-all-workers-cost-a-takeover.md). No release had it.

**Cause.** That fix evicts all silent workers at the moment when the coordinator used to resign. But a resignation had given them more time: the successor's start, its 3 s wait for survivors, and their replacements' start.

**Fix.** When all are silent and the first would be evicted, they get 5 s more. That time does not end when one comes back, or the quickest to wake could cost the others their places.
It is not given if every connection has ended, as when all were killed with unread messages.

**Rejected.** Undoing the earlier fix would again lose the round's milestones when all workers die.

**Cost.** If all workers die silently at once, they are replaced after 10 to 11 s, where it was 5 to 6. A pause that is longer than this still replaces them.

**Test.** `TestWorkersThatAreAllPausedOrCutOffGetTimeToComeBack`.
