# Ids with underscores became numbers

`1_12345` and `11_2345` were both the double 112345, so a join matched different variants.

**Found by** an independent review of the text readers.

**Cause.** `strconv.ParseFloat` takes Go's underscores. It also gave 0 for `1e-400`.

**Fix.** Only the characters of decimal notation pass, and a number that is too small for a double stays text unless its type is stated. A stated integer may be R's `1e+05`, but not awk's rounded `1.23457e+06`: R writes an exponent only where that is shorter.

**Cost.** One more pass over a double with an exponent or over 15 digits.

**Test.** `TestAValueIsANumberOnlyIfItIsSpeltAsOne`, `TestOnlyTwoNamesMakeAHeaderOfBED`.
