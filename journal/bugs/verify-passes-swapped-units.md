# verify passed swapped units

`verify` passed an output in which two durations in a struct had swapped their units.

**Found.** It was a known issue, for which an independent review wrote a case.

**Cause.** It compared the set of a column's meanings, and not which part had which.

**Fix.** Each meaning names its part. In our own outputs, a time zone that no input gave that part is wrong too. A part that has only lost its meaning still passes.

**Cost.** None that is known; it was not measured.

**Test.** `test_verify_knows_which_part_has_which_unit` in `python/tests/test_meaning.py`.
