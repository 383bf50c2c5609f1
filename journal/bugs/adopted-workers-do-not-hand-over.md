# Workers that a new coordinator had adopted did not hand over before their deadline

**How it showed.** In an independent review, workers with 12 s left of 30 began a round of 15 s after a takeover. They died in it, and the round was given up as
too long for a worker's life.

**Cause.** A hello said only how much life was left, and the coordinator took that for the whole of it. So adopted workers looked new.

**Fix.** The hello also says how long ago the worker was first taken in.

**Test.** `TestAnAdoptedWorkerHandsOverAsItWouldHaveWithoutTheTakeover`.

**Cost.** One more field in the hello.
