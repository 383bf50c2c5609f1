# Calls in threads met a half-imported module

A call raised `AttributeError` if another thread was importing `pyarrow.dataset`, or another library of tables, at that moment.

**Found by.** An independent test of the Python client, by chance in a pool of three threads. Release 08eb69c1 has the bug too.

**Cause.** To learn an input's kind without importing anything, `_tables._is` looked in `sys.modules`. A module is there before its classes are.

**Fix.** A class that is not there yet matches nothing. The check of a step's Polars frames had the same mistake. Neither costs anything.

**Test.** `test_a_call_passes_over_libraries_that_are_half_imported`.
