# verify misses some false metadata

`verify` passes an output whose nested part has lost its meaning or whose pages have false statistics, and accepts an input that links into a Delta table.

**Found by.** These were left by the fixes for [swapped units](verify-passes-swapped-units.md) and for [a link into a table](link-into-a-delta-table.md), or listed by a review of the known bugs.

**How it showed.** Only with outputs that the tests made for it: a struct's duration as a plain integer, a page with a false count of NULLs, and a false bound in the page index.

**Cause.** It looks for a lost meaning only in whole columns, compares only the footer's statistics, and looks for a log only around the input's own path.

**Fix.** A part's unit must be in the output if an input file with values for all parts has it, unless the table has a declared schema, which may drop or rename the part. Each page is compared with its header's count of NULLs, and with its place, first row, bounds and NULLs in the page index. A log is looked for above each link's target.

It also called an earlier release's output wrong for the `INT96` of a Delta or Iceberg table. That type is now accepted for a declared timestamp, and compared in the table's unit.

**Cost.** One more request for each row group of an output that has a page index, or two if that has bounds.

**Tests.** `test_verify_finds_that_a_part_has_lost_its_unit`, `TestFalseClaimsAboutAPageAreFound`, `TestALogAboveALinksTargetIsFound` and `test_verify_accepts_the_int96_that_earlier_releases_passed_on_from_a_table`.
