# A job with many keys that were heavy in bytes failed at its fourth build

**How it showed.** An independent review's build table had 200 such keys, and would have filled three quarters of the room if even.

**Cause.** Only ranks that overflowed named their keys. Spreading those pushed the next fullest ranks over, one build after another.

**Fix.** After one overflow every rank names its heavy keys, whether it has room or not.

**Test.** `TestAfterAnOverflowEveryRankNamesItsHeavyKeys` in join.

**Cost.** One more pass over the partition in each build that follows an overflow.
