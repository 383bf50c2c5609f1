# The checker took a late read for an early one

`writes-arrive-after-the-clean-up` failed on an overloaded machine: "part-00005.parquet is read in round 3, whose plan does not name it".

**Found by** the whole test suite, beside other load. It is a bug of the test.

**Cause.** The rule *read-ahead* gave each request to the round after the last save that was in the store. The save of round 2 was answered at 27.931 s, the read came at 28.020, and the first rank began round 3 at 28.029. So a rank that was still in round 2 made it, and round 2 names that file. Ranks serve each other until they hear of the save. The rank whose share that file was had been two seconds late, so it was probably a copy of its rows; a request does not say who sent it.

**Fix.** A file of the round before may be read until the last rank has begun the next. A file of a later round is judged as before, and so is an old one after that moment.

**Not chosen.** Leaving out runs with second copies, or allowing the earlier round's files throughout. Both would hide a worker that reads its input again.

**Test.** `TestARoundsInputMayBeReadOnlyUntilEveryRankHasLeftIt`.
