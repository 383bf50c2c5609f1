# A row that no message or page could hold was tried again by one worker after another.

**How it showed.** It was found by reading, while very large values were tried for the first time. A worker of over about 12 GiB accepts rows of more than 256 MiB. Who found it was not recorded.

**Cause.** Such a row or key is more than a message carries, and the error from sending it was not final. Nor was the writer's for a row of over 1 GiB, which a Parquet page can hold: the keys of `large_string_map` in apache/parquet-testing are just over that in a batch.

**Fix.** Both end the job at once, and say that more memory will not help. The writer's limit is now for one value, and is 2,016 MiB. A column of 4.4 GiB in one row group, and values of 300 MiB, were exact already. Two map keys of 1 GiB are now joined and verified, on a worker that is given enough memory for so large a row.

**Test.** `TestARowThatNoMessageCanCarryEndsTheJob` and `TestAValueThatNoPageCanHoldIsRefusedAsSuch`.

**Cost.** None.
