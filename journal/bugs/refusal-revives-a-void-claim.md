# After a refusal, a void claim could hide a job, or let its files be removed under `_SUCCESS`

**How it showed.** An independent review read the code, and the simulation of a location then showed it. A claim arrives after its location was emptied, and so is void. Another job is refused there.

- An empty location was refused as holding another job. An unfinished job was not found by `status` or by its command, which began it anew.
- A running job could not take its location back from the refused one, since the void claim had the number that it wanted.
- A command took its location back although the refused job had gone on. That then removed the job's files under its `_SUCCESS`.

**Cause.** A claim names the job of the highest claim before it, void or not. Passing over a refused job, and [asking whether it has gone on](second-refusal-hides-a-job-that-went-on.md), took that job for the one that had had the location.

**Fix.** Both look for the highest claim below that is not void. A running job numbers its new claim as a command does, above all others.

**Review.** Asking one job was still not enough. A job now [asks every job that has claimed since its first claim](void-claim-comes-to-count-and-hides-a-job.md), in place of that part of the fix.

**Test.** The three tests whose names begin with `TestAVoidClaimDoesNot`, in `internal/location`.

**Cost.** A listing and up to three more reads for each refused job that is passed over, and for each look at a claim that was regained.
