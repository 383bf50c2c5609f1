# A join of 30,000 rows was refused under a limit of a million

**How it showed.** An independent review joined a sorted table with its first 30,000 keys.

**Cause.** The least number of pairs was not a bound. It scaled one window's matches up to an eighth of the table.

**Fix.** It now counts [only the pairs that were seen](hot-key-first-is-refused.md).

**Test.** `TestOnlyPairsThatWereSeenRefuseAJob` in join.

**Cost.** That of the larger sample.
