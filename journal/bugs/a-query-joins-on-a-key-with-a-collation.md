# A query joined on a key with a collation

A query compared strings that have one of Spark's collations byte by byte, so brca1 did not meet BRCA1.

**Found.** An independent review of wrong answers found it.

**Cause.** Only the plain keys of `lockstep join` were checked.

**Fix.** [The meaning is now part of the binder's type](../meaning-in-the-type.md). Under `UTF8_LCASE`, strings are compared, grouped and sorted in lower case. Other collations need ICU's tables, and are refused,
as are `min`, `max` and the functions that search a string. Spark itself was not run.

**Cost.** None that is known; it was not measured.

**Test.** `test_a_collation_that_ignores_case_is_honoured` and `test_each_meaning_is_a_key_or_is_refused` in `python/tests/test_meaning.py`.
