# A retry from an Answer with an interval was not known

A retried append with no `txn` doubled its rows if its input was an `Answer` that it had computed again, and that has a type which Arrow lacks.

**Found by** an independent test of [the refusal of retries](retried-append-doubles-its-rows.md).

**Cause.** A table in memory is known by the bytes that it is staged as. Those depend only on its rows, except for [such an answer](uuids-of-an-answer-match-nothing.md), which is staged as its job's files. Where workers cut those differs from run to run.

**Tries.** Naming the files after the rows would have a resumed job find other bytes under a name that it has planned by. Writing the rows again with pyarrow loses the types.

**Fix.** The job's digest leaves tables in memory out, and the package adds its own for each: the names of its files, or for such an answer a hash of its Arrow rows.

**Test.** `test_a_retry_is_known_by_the_rows_of_an_answer_with_a_type_that_arrow_lacks`.
