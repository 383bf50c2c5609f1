# A replacement's call failed a job whose handler saves

One death failed a job whose `ServeConfined` handler saved its requests, though the step ended with a barrier as it should.

**Found by** an independent test of the core. No release had the bug.

**Cause.** A caller's replacement makes its calls again, when the barrier has long let the server's step return. [A save after that](handlers-files-and-saves-are-lost.md) always failed the job.

**Fix.** In a round that serves, the worker leaves the verdict to the coordinator. That redoes the round if the attempt may have had a replacement, and otherwise fails the job.

**Cost.** Such a death costs the round. The protocol has one more recovery action, `late`.

**Test.** `TestAReplacementsCallToAHandlerThatSavesCostsOnlyTheRound` in `test/api`.
