# `verify` called an earlier version's exact output wrong, for a type that only a file without values had asked for

**How it showed.** An independent review joined drawn tables with b816a44, with 80a9933 and with this version, and gave each output to this version's `verify`. It ended with status 1 for outputs whose values were all right: they had nanoseconds where it expected microseconds, or a wider decimal or integer.

**Cause.** At b816a44, a file with no rows, or a column that was all NULL, widened the table's type. At 80a9933 a nested member that was all NULL still did. Each time that the join's rule changed, `verify` took the new type for the only right one.

**Fix.** `verify` notes for each leaf how wide it would be if the files without values counted. An output may have any type from the table's to that one, and values are compared at the finer scale. A type that no file asks for is still wrong.

**Test.** `TestVerifyAcceptsATypeThatOnlyAFileWithoutValuesAsksFor` in `test/endtoend`.

**Cost.** `verify` no longer shows that the join chose the narrower type. The join's own tests do.
