# A named zone followed the machine's files

Times before 1970 in Oslo or Amsterdam, and any in `UTC+05:30`, were cast to other times than DuckDB's.

**Found by** an independent test of [the fix that added named zones](text-with-a-named-zone-cannot-be-cast.md).

**Cause.** Go prefers the machine's database of zones to its own. Builds of that database differ before 1970 by design, since some merge the zones that have agreed since. And DuckDB drops the minutes after `UTC` with a colon too, where we had tried only `GMT` with one.

**Fix.** Both are bad casts again, as they were in 08eb69c1. Go has no call that loads its embedded copy alone.

**What was left.** A machine whose database was out of date had old rules for recent years. [A later fix](named-zone-follows-the-machines-database.md) ended that.

**Test.** `TestAnOffsetWhoseMinutesDuckDBDropsIsABadCast` in `internal/engine/expr`.
