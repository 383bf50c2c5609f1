# In the lab, a replacement ran an executable that had been built again while the job ran

**How it showed.** An independent review replaced the file and had a worker die. The job committed a mixture of two programs with status 0.

**Cause.** The executable was hashed once, at submission, and workers were started from its path.

**Fix.** By [the rule for builds](lambda-runs-old-code.md) such a worker gets no rank, and the run fails. A process reads its own executable through
`/proc/self/exe`, so it never takes the new file for itself.

**Test.** `TestAWorkerOfAnotherBuildGetsNoRankAndEndsTheRun` in internal/coordinator, and `TestAProgramOfOnesOwnIsNotKnownByTheLibraryAlone`.

**Cost.** Such a job fails, where it might have gone on with the file that it began with.
