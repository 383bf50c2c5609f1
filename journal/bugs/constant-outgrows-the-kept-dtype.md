# A constant outgrew the dtype that was kept

`coalesce` could put a constant into a column whose noted type could not hold it, and pandas or pyarrow then could not read the output.

An independent test of the fixes to [column meanings](../meaning-in-the-type.md) found it.

A time of day now gives up its dtype beside a constant, as a date does, and an extension is dropped once its stored type has changed. The first try dropped extensions of structs too, which failed the test of pandas' intervals.

Shown by `test_a_constant_may_outgrow_the_type_that_the_writer_noted` in `python/tests/test_meaning_edges.py`.
