# Lost match flags were told the keys of another morsel

After one pause or death of a worker, a right join by lookup committed thousands of matched rows a second time, padded with NULLs, with status 0.

**Who found it.** An independent review of the engine, with default flags: 1,310,029 rows where 1,301,720 are right.

**How it showed.** It needed a probe table whose matches cluster, row groups of equal size, and an owner that lost its match flags or did not hear all keys. Drawn runs had never had all three.

**Cause.** Where matches cluster, the planner [deals the table in another order](../even-writing.md), and numbers its rows by their places in that. It then changed a Scanning's morsel back to the table's row numbers, so that its files would be named by those, but left a Telling's morsel its places. A worker kept the keys that it had asked under the first, and looked them up under the second. Both were a `split.Span`. With equal row groups, one morsel's places are another's rows, so a second maker told the wrong morsel's keys. The check that matched and unmatched rows add up holds whatever the flags say.

**Fix.** A morsel is identified by its places, in every round and every kind of work, and its pieces always have the table's row numbers. Where its files belong is derived from the pieces. Rows, places, buckets and positions of files each have a type in package `split`, so the old line no longer compiles. The code that renumbered pieces is gone.

**What else it touched.** With the larger table on the left, semi and anti joins take the same path. Their rows do not depend on the flags, but the report's `unmatched_rows` did: 1,169 for 100 in the test. `--expect` and `--min-matched` go by such counts. With the smaller table on the left, the planner did not choose another order for a semi or an anti join, since no probe row is written.

**Wrong guesses.** The first three versions of the test passed on the old code. A morsel's first maker did not have a clashing morsel, so it takes a second maker. And two adjacent runs of rows become one morsel, which clashes with none.

**Cost.** None.

**Test.** `TestLostFlagsAreToldTheKeysOfTheirOwnMorsels`, for right, semi and anti joins. It uses the real planner, and an owner that no request reaches.

**Since then** [even writing was deleted](../even-writing.md#why-it-was-deleted), and with it the second numbering of rows.
