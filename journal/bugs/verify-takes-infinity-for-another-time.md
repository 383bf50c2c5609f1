# `verify` took an infinite time for another

`verify` gave the timestamp `infinity` the hash of the least 64-bit integer, so it could fail a right output and pass a wrong one.

**How it showed.** An independent test of the operator's tools joined pandas' `Timestamp.max` with NumPy's `NaT`.

**Cause.** An infinity was marked by inverting the salt. The hash begins by combining salt and value with an exclusive or, so that is the same as inverting the value.

**Fix.** An infinity is hashed twice.

**Cost.** None.

**Test.** `TestAnInfiniteTimeIsNoOtherKey`.
