# A store that lost every upload made a job go back more than three times, if one of its runs had a leftover round.

**How it showed.** On a busy machine, `store-loses-every-upload` by shuffle went back six times and not four. Its third run had taken eight rounds, and the others seven.

**Cause.** Rollbacks are counted anew when a job saves a round that it has never saved before, which was taken for getting further. A join's rounds now vary with who is late.

**Fix.** After a commit, no round counts as further.

**Test.** `TestRollbacksAreCountedAnewOnlyWhenTheJobGetsFurtherThanEver`.
