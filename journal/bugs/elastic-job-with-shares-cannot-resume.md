# An elastic program with no `Replan` failed on other workers, and did not say why

A resume on fewer workers failed with "the plan has 3 shares for 2 ranks".

**Found by.** An independent test of the operator's tools.

**Cause.** With no `Replan`, the old plan is used again, shares and all.

**Fix.** The error names `Replan`, and the number of workers with which the job resumes. Shares are opaque bytes, so Lockstep cannot deal them anew. Calling `Plan` again was rejected, since the plan that it had been given is no longer the last.

**Cost.** None.

**Test.** `TestSharesForOtherRanksNameTheWayOn`.
