# The trial of a removal failed an overwrite that had every right it needs

Under a policy that lets only `part-*`, `_SUCCESS` and `_lockstep/*` be deleted, every `--overwrite` failed at its end.

**Found by** an independent test of the fixes. It was a regression.

**Cause.** [The decoy](overwrite-destroys-half-of-a-protected-output.md) is hidden by an underscore, so such a policy denies it.

**Fix.** If the hidden decoy is denied, the same name without the underscore decides. No job has the id zero, so that key is never a file. The check of the promises allows no such request, and a job makes it only after a denial.

Later the hidden decoy was dropped, and the visible one is all that a job tries.

**Not chosen.** A decoy in `_lockstep/`, which would miss a policy that protects all but that and `_SUCCESS`.

**Cost.** One more request under such a policy.

**Test.** `TestABucketThatLetsOnlyAJobsOwnKeysBeDeletedAllowsAnOverwrite` in `internal/location`.
