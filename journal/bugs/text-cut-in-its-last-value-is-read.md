# Text that was cut in its last value was read

A cut VCF, BED or GFF3 file gave a depth of 56 for 5678, and lost its other rows.

**Found by** an independent review of the text readers.

**Cause.** The end of a file counted as the end of a line.

**Fix.** In these formats and GTF, a last line with no end fails the job unless `lastline=whole` is given. Many writers of CSV leave that end out, so there it shows nothing.

**Cost.** Files that were typed by hand may need the option: 28 of the 1,792 in the tests of bcftools, hts-specs and bedtools do.

**Test.** `TestALastLineWithNoEndFailsWhereWritersEndIt`.

**CSV and TSV, later.** Cuts do not fall anywhere. We killed `awk`, `seq` and Python's `csv` five times each as they wrote. All ten files of the first two stopped within a line, at a multiple of 4,096 bytes, where C's buffer ends. A full disk ends a file at a block too.
So a plain file of such a size needs its last line's end. One in 4,096 whole files that lack it is stopped too, and needs `lastline=whole`. A table of thousands would nearly always have one, so none is suspected if one of 16 others lacks that end as well.
That costs 16 reads of a byte, and only in a table that has such a file. `TestCSVThatStopsInALineAtTheEndOfABlockIsCut`.

**No fix is possible for the rest.** Python's five files each ended with a whole row. `k,depth\n1,1000\n` is both a cut file and all that any writer gives for a table of one row.
`k,depth\n1,1000\n2,56` is both a cut file and what `"\n".join` gives for a depth of 56. A reader has only the bytes, so it cannot refuse one and read the other.

**Still open,** and expected to fail: `test_a_csv_file_that_is_cut_gives_no_other_sum`.
