# The last owner with work is never helped

If a round had work left only for the buckets of a rank with a slow link, all other workers stood idle until that rank was through. One such round took 41 s in a job that takes 15 on even links.

**Found by.** The trace of a night of `bench/run uneven`.

**Cause.** An owner is late by comparison with others that are through. With no other owner at work, it never was.

**Fix.** If at most a third of the ranks have work and none is through, an owner is late once its link measures under a quarter of the best. The night does not repeat at will, so the gain was not timed.

**Test.** `TestTheOnlyOwnerWithWorkLeftIsHelpedIfItsLinkIsSlow`.
