# A far date beside a wider file fails `r.read`

One date in 9999 among 1.5 million INT96 values fails `r.read`, if another file has most of the table's bytes.

**Found by** an independent test of the second fixes.

**Cause.** [The search](int96-search-outlasts-the-workers.md) gave a million values to each of eight slices, which are cut by bytes. What a slice did not use was lost.

**Fix.** The slices take turns of a million values, until all have ended or the eight million are spent. The first turns are the old search, so no value that it saw is left out.

**Not chosen.** An allowance by each slice's rows would search less of some slices than before, and rows say nothing of the length of lists.

**Cost.** Such a table is searched for longer, within the same bound.

**Test.** `test_a_far_int96_date_is_found_though_another_file_has_most_of_the_bytes`.
