# A Go program took another exchange for a round that was too long

A Go job that 08eb69c1 resumed with `--exchange store` failed, because its `Replan` was called for a reason that it could not tell.

**Found by** an independent review of the core. It was a regression.

**Cause.** [The fix for joins](resume-ignores-exchange-store.md) took every plan with a `Memory` for one that depends on the exchange.

**Fix.** A plan says so itself, by `Plan.Exchange`, and `Replan` finds the old one in `saved.Plan`. Only the engine's plans set it.

**Not chosen.** A flag in `Saved`, like `Crashed`. A program that was written for 08eb69c1 would not look at it.

**Cost.** None.

**Test.** `TestOnlyAPlanThatNamesItsExchangeIsMadeAgainForAnother` in `test/api`.
