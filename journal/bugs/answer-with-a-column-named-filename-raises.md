# An answer with a column `__filename` raised

The job succeeded, and `sql()` then raised a bare error of pyarrow.

**Found by** an independent review of the Python client.

**Cause.** A dataset's scanner reserves that name and three others.

**Fix.** An answer's files are read one by one with `ParquetFile`. The dataset still gives the schema, and the unit of INT96.

**Test.** `test_an_answer_may_have_a_name_that_a_dataset_reserves`.
