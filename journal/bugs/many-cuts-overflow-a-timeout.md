# After 32 silences in one ranged read, its tries get too little time

**How it showed.** An independent review found it by reading, and showed the arithmetic only. From then on a try would be cut after 4 s, even while it moves bytes.

**Cause.** `kind.timeout` doubles with each cut, and overflows. The retry minute used to bound the cuts, and [progress now restarts it](two-failures-a-minute-apart.md).

**Fix.** The doubling is done in floating point, where it cannot wrap round.

**Test.** `TestATryGetsNoLessTimeAfterAnyNumberOfCuts` in `store`.

**Cost.** None.
