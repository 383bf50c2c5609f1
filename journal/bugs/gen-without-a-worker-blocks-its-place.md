# A `gen` that got no worker blocked its place

`gen --workers` that failed because the scheduler was down left marks, for which its retry was refused.

**Found by** an independent test of the operator's tools. No release had the bug.

**Cause.** [The marks were given back](refused-gen-blocks-its-place.md) only after a refusal, since a failed job's workers may still write.

**Fix.** They are also given back if the job's only coordinator reports that it never had enough workers to open a round. An interrupt no longer keeps that from being done.

**Cost.** None.

**Test.** `TestAGenThatGotNoWorkerCanBeRepeated` in `test/cli`.
