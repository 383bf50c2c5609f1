# A decimal with a damaged scale crashed the coordinator or hung the command.

**How it showed.** An independent review set a scale to 2,147,483,647.

**Cause.** Nothing checked it before ten was raised to that power.

**Fix.** A schema is refused unless each scale is from 0 to its precision, which is at most 1,000. `verify` checks the same.

**Test.** `TestADecimalWithImpossibleDigitsIsRefused` and `TestADecimalWithADamagedScaleStopsTheCheck`.

**Cost.** None.
