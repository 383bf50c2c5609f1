# A program that only imported pyarrow was not resumed

A failed Python job that declared no inputs and read none lost its saved rounds, because it imported pyarrow to make its output.

**Found by** an independent test of the fixes. `08eb69c1` resumed it.

**Cause.** Every imported library counted as [a possible read](undeclared-input-resumes-as-a-mixture.md), since compiled code opens files without an audit event.

**Fix.** pyarrow, pandas and numpy count only if the program's compiled code has the name of one of their readers, or a way to compute names, such as `getattr`. numpy opens files through Python, which is seen anyway. This rests on a list of names, which must follow new readers of pyarrow.

**Tries that failed.** The first still counted what pandas itself imports. It also searched Lockstep's own modules, which travel with the program and name readers.

**Left open.** Any other library still counts, since DuckDB and Polars can read from a string of SQL: `test_gap_a_program_that_declares_nothing_and_reads_nothing_with_another_library_is_resumed`. Adding the comment afterwards makes another job, and the refusal now says that a job must begin with it.

**Tests.** `test_a_program_that_declares_nothing_and_only_makes_tables_is_resumed`. The two after it check that real reads are still refused.

**A later try.** The kernel counts the bytes that a process reads, in C too, so we hoped that a step which reads no input would show none. But DuckDB's `SELECT 1` added about 1,150 bytes to `rchar`, and a query of a small CSV file only 114, of which the measurement itself took about 106. The count cannot tell the two apart.

**Since then.** [The caller names the run](../the-caller-names-the-run.md), so no other run's command resumes or reports the job. The checks and tests above that compared its surroundings are gone. What changes within one run is [the program's to keep fixed](../../docs/programs.md#what-a-program-must-see-to-itself).
