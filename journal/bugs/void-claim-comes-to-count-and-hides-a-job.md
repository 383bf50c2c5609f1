# Two late claims could hide a refused job that had gone on, which then removed files under `_SUCCESS`

**How it showed.** An independent review tried to prove that [taking a location back](refused-overwrite-displaces-a-job.md) is safe, and a random search in the simulation of a location confirmed where the proof failed: in 13 of 4,500 stories.
A refused job has claim 2, goes on, and is paused before it removes the first job's files. Claim 4 arrives from before an emptying, and is void. The first job writes claim 5, and a copy of claim 3 arrives, which makes claim 4 count.
The first job publishes, and the paused one removes its files.

**Cause.** A job asked only whether the job of the highest claim below its own that was not void had saved a round. Which claim that is can change.

A job that had a claim but no log did not ask at all after it had claimed again. Its command, without `--overwrite`, then replaced a job that was committed.

**Fix.** One rule replaces [two](second-refusal-hides-a-job-that-went-on.md) special [cases](refusal-revives-a-void-claim.md): no job that has claimed since the job's first claim may have saved a round, whether its claim is void or not.
If the first claim is gone, the location has been emptied, and the job does not go on either. A job without a log claims again as any other does. [The argument](../../docs/location.md#the-rules) is in the documents.

**Test.** `TestAVoidClaimThatComesToCountDoesNotHideThatARefusedJobHasGoneOn`, `TestAJobWithoutALogDoesNotRegainItsLocationFromOneThatHasSavedARoundSince` and the search,
`TestNoChainOfRefusedJobsThatGoOnTakesAFileFromUnderSuccess`, in `internal/location`. The search passed 24,000 stories.

**Cost.** A read of a claim and a log for every claim since the job's first, whenever it is regained, taken over or resumed. A refused job that saves a round only after it was passed over can do no harm, but
cannot be told from one that can, so it keeps the first job from being resumed. That was so for the last refused job, and is now so for each.
