# A damaged claim lost a job's saved rounds

If a stopped job's claim was lost, or a digit of its id changed, the same command began again without a word and deleted the sound log.

**Found by.** An independent test of outputs and their locations.

**How it showed.** `status` said that there was no job. An empty claim blocked the job for good, and damage to the claim of a job that had been overwritten long ago hid the present one. Release 08eb69c1 has the bug too.

**Cause.** Log entries had been given a hash and a copy, but a claim was one object with neither.

**Fix.** A claim ends in a hash, and is kept twice by the same rule as an entry: `N.first` is written, and then `N.json`, which decides where the two differ.

| Other options, reasoned only | Why not |
|---|---|
| Write `N.json` first, and a copy that decides | An earlier release reads only `N.json`, so two releases could each see another owner. Each look at an old claim would take two requests |
| Work out the owner from the logs | Logs do not order jobs, and a claim that is gone is how a job learns that its location was emptied |

A command that takes up a claim whose writer died between the two writes the second. A job that has a log does not replace a lost object, since that request could arrive after an emptying and give it the location back.

**An earlier release's claim** stays one object with no hash. We began to design a way to give such a job a new claim from its log, and then saw that this release resumes none of them anyway. The loss was that a new job began, and deleted rounds which that release could have finished. So a new job without `--overwrite` now reads the logs in its location, and is refused if one is another release's and has saved a round. `TestAnEarlierReleasesRoundsOutlastHarmToItsClaim` shows it.

**Cost.** One more write before a job begins, and one more read wherever a claim is missing.

**Test.** `TestHarmToOneObjectOfAClaimCostsNothing` and `TestAClaimWhoseWriterDiedHalfWayIsCompleted` in `internal/location`.
