# Groups and unions dropped what a column means

A column that went through a group, a union or an expression lost its unit, zone, categories or pandas dtype.

**Found.** An independent review of wrong answers found it. pandas read durations and periods as integers, and an `Int64` beyond 2^53 as rounded floats.

**Cause.** The output's footer described only columns that the optimizer could trace straight to a scan.

**Fix.** [The meaning is now part of the binder's type](../meaning-in-the-type.md). Whatever passes a value on keeps it, and so does a member or an element.
A trial of 32 more types after the first fix showed that Polars' `Int128` still became bytes: the kernels write every `BLOB` with a varying width. The output now gives it its width back.

**Cost.** What a plain `SELECT` refuses to write, such as an ordered categorical of pandas, is now also refused after a group or a union.

**Test.** `test_whatever_passes_a_value_on_keeps_its_meaning`, `test_a_part_keeps_its_meaning` and `test_polars_integers_of_128_bits_stay_integers` in `python/tests/test_meaning.py`.
