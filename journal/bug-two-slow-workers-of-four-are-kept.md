# Two workers of four on very slow links are never replaced, and the round can time out

**How it showed.** In an independent check, two links of four stayed at 500 kbit/s, and the round passed its timeout of 90 s. Replayed once on each commit, b816a44 replaced both workers and took 25 s, and 8afa3d4 replaced neither and took 101 s.

**Cause.** It was not traced in that run. It probably came with [the more patient rule](bug-clean-run-replaces-a-healthy-worker.md): the usual rate is the lower median, which with half of the workers slow is theirs.

**Open.** No fix was tried.

**Test.** `TestGapTwoSlowWorkersOfFourAreKept` in `internal/coordinator/straggler` shows that the rule keeps two such workers.
