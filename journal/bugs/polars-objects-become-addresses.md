# A Polars column of Python objects was shuffled and written as the objects' addresses

**How it showed.** Each of Polars's types was put through a shuffle and `write`, and compared with what went in. Who found it was not recorded.

**Cause.** Polars gives Arrow eight bytes of pointer for each object.

**Fix.** `shuffle` and `write` raise for a frame with such a column.

**Test.** `test_a_mistake_fails_the_job_at_once`.

**Cost.** None.
