# A Python program was resumed on other input files, and committed a mix of both

**How it showed.** An independent review stopped the alleles example, replaced its tables and ran it again.

**Cause.** A Python program had no way to name its inputs.

**Fix.** A comment, `# lockstep-input: {args}/variants`, names them, and the example has two. Their files and versions are a part of the job, as with `Program.Inputs`. A step opens files by itself, so the coordinator also lists them after each round, and fails the job instead of saving a round in which they changed.

**Test.** `test_a_job_is_known_by_the_files_that_its_program_names`.

**Cost.** One listing of each named input a round. A program that names none is still known by its source and arguments alone.

**Tries that failed.** None was built, but a function in the program was rejected: the machine that submits a job to Lambda need not have the libraries that the program imports.

**Review.** A comment that named one object in a bucket was refused, and an indented one was passed over in silence. `test_a_program_may_name_one_object_in_a_bucket`.

**Since.** The example no longer lists its tables. It [reads them with `r.read`](../programs-read-through-lockstep.md), from the versions that the job began with.
