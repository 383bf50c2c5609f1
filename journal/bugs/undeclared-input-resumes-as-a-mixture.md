# An undeclared input was resumed as a mixture

A program that declares no inputs was stopped, its files were replaced, and the same command committed a sum of both nights.

**Found by.** It was a choice in [the first design](../what-makes-the-same-job.md). A review of the known bugs showed the wrong answer.

**Cause.** Such a job was refused only once it had finished.

**Fix.** A Python job is now resumed only if [its saved rounds show no way of reading anything](../what-steps-really-use.md#undeclared-inputs). The refusal says what it did, and which comment it needs.

**Rejected.** Refusing all such jobs would cost one that only computes its saved rounds. Comparing the files that were opened would miss this very case, since pyarrow opens them in C++.

**Tries that failed.** The first version also refused programs that do declare their inputs, if they imported a library. The next took a read of `/proc` for an input. Tests caught both.

**Left open.** A Go program with no `Inputs` still resumes unchecked, since [Go shows nothing of what it opens](../what-steps-really-use.md#go): `TestGapAProgramWithNoInputsIsResumedOnOthers`.

**Test.** `test_an_unfinished_job_that_may_have_read_undeclared_inputs_is_not_resumed`. It replaces a test that demanded the mixture.

**Since then.** [The caller names the run](../the-caller-names-the-run.md), so no other run's command resumes or reports the job. The checks and tests above that compared its surroundings are gone. What changes within one run is [the program's to keep fixed](../../docs/programs.md#what-a-program-must-see-to-itself).
