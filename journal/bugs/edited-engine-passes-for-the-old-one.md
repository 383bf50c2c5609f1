# A join was resumed, or reported as finished, by edited code

Joins and queries were known by a version that somebody had to raise, so a build with a fix could pass an earlier build's wrong rows as its own.

**Found by** a review of this journal: raising it had been forgotten [once](resume-keeps-an-earlier-versions-wrong-rows.md) and [again](resume-keeps-wrong-pandas-metadata.md). It was 8 in both 767092a9 and 08eb69c1.

**Cause.** Nothing tied the number to the code.

| Option | Verdict |
|---|---|
| Raise it to 9 | It would be forgotten a third time |
| A test that holds a hash of the engine, and fails when that changes | Nearly every commit would update the hash, by habit and without raising the number. Not built |
| A hash of the engine's packages alone | A wrong answer can come from the exchange, the store or the coordinator too, as the one from a job's copy did. Not built |
| No version, so that the run's build stands for it | Built first. A copy of the join's `Program` with one function wrapped became another version, which failed the tests that resume one with the other |
| **The hash of Lockstep's source, declared as the version** | Chosen. Every worker computes it already |

**Fix.** The version of the join and the query is the hash of the source. That is the same in any executable, so the command still resumes a join that a user's Go program began.
The log's revision rose too, so that no unfinished job of 08eb69c1 is resumed, even if its program declares a version.

**Test.** `TestAJoinIsKnownByLockstepsSource` in `join`. `TestAReleasesFinishedJobIsReportedByItsCommand` demanded that 767092a9's join be reported as this build's, and now demands its refusal. The released outputs now include 08eb69c1's.

**Cost.** After any upgrade, the command of a finished join is refused where it was reported. `status` and `verify` read the output as before. A finished job of a user's program that declares a version is still reported, as the documents promise, and the changelog says which of those may be wrong.
