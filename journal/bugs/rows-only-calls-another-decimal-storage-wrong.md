# `verify --rows-only` called a right output wrong for the way it stored a decimal

**How it showed.** pyarrow wrote a `DECIMAL(5,2)` as three bytes, and DuckDB wrote the join with it as `INT32`. The verdict was status 1. Who found it was not recorded.

**Cause.** The columns' types were compared with their storage, which each writer chooses. The values were already hashed without it.

**Fix.** With `--rows-only`, decimals are compared by precision and scale alone, in nested columns and in a full join's key too.

**Test.** `TestAnotherEngineMayStoreADecimalInAnotherWay`.

**Cost.** None.
