# A delayed copy of a location's first claim could get the next job refused

**How it showed.** Our own documents admitted it: the copy had to land after the location was emptied, between the next job's first look and its claim.

**Cause.** A claim was known to be late only if it stood alone, and by then the next job had written `_lockstep/in-use`.

**Fix.** That mark now names its job, and every job writes one before its claim. A claim with nothing else of its job is passed over, whatever else is there.

**Test.** `TestAClaimThatLandsInAnEmptiedLocationDoesNotStopTheNextJob` in `internal/location` left that case out, and now has it at every step.

**Cost.** One more write for a job that follows another, and one empty object for each job.

**If the mark landed late too**, the next job still needed `--overwrite`. So it did after a command that was killed between its claim and its log. Such a claim is now passed over once its mark is a minute old. The new job looks again after its own claim, and is refused if the other has begun meanwhile. `TestAStaleClaimStopsTheNextJobOnlyIfItsJobBegins` shows both.

We first passed over it at any age, and the model found no fault. But of two commands that are given at once, the loser looks again just between the winner's claim and its log. It would displace the winner, where it should be refused.
