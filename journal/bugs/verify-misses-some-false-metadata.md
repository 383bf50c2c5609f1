# verify misses some false metadata

`verify` passes an output whose nested part has lost its meaning or whose pages have false statistics, and accepts an input that links into a Delta table.

**Found by.** These were left by the fixes for [swapped units](verify-passes-swapped-units.md) and for [a link into a table](link-into-a-delta-table.md), or listed by a review of the known bugs.

**How it showed.** Only with outputs that the tests made for it: a struct's duration as a plain integer, a page with a false count of NULLs, and a false bound in the page index.

**Cause.** It looks for a lost meaning only in whole columns, compares only the footer's statistics, and looks for a log only around the input's own path.

**Open.** No fix has been tried yet.

**Tests.** `test_gap_verify_finds_that_a_part_has_lost_its_unit`, `TestGapFalseStatisticsOfAPagePass` and `TestGapALogAboveALinksTargetIsMissed`.
