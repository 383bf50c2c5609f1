# `r.shuffle` still separated text that rounds

Text with an exponent, text too large for a float, and text that rounds to a short `float32` passed the check for keys that round alike, and a join of the two shuffles lacked rows.

**Found by** an independent test of the fixes to users' programs, with `'7.4e0'` and 7, `'16777221'` and its `float32`, the same beyond 2^53, and `'7.50000001'` and the `float32` 7.5.

**Cause.** [The check](shuffle-separates-keys-that-round-alike.md) counted only digits at the end of a text, and looked at the size of integers but not of text. It suspected a `float32` only if its own values looked rounded.

**Fix.** Digits after the point are counted with the exponent applied. Text, integers and decimals share one test of what a float would change, which also casts them to `float32` and looks for one that lands on a short number. Decimals had that gap too.

**What is left.** Floats beyond 2^64 are not compared with exact numbers.

**Cost.** A key of fractions in text or decimals is also cast to `float32` and spelled, which was not timed.

**Test.** `test_a_step_cannot_shuffle_by_one_key_in_types_that_are_compared_by_rounding`.
