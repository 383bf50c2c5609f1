# A nested variant of a Delta table became its bytes

A variant within a struct lost Spark's mark once the struct had gained or renamed a member.

**Found.** An independent review of wrong answers found it.

**Cause.** Spark's type was kept as one piece of JSON for the whole column. That is wrong for a column of another shape, so a declared table dropped it.

**Fix.** Variants, intervals, collations and user-defined types are kept part by part, under the table's names. The output's Spark schema is built from its own shape and those marks.
Spark itself was not run: the test reads the schema that Spark goes by.

**Cost.** None that is known; it was not measured.

**Test.** `test_a_variant_stays_one_when_its_tables_schema_has_changed` in `python/tests/test_meaning.py`.
