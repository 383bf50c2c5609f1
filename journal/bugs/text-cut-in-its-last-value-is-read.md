# Text that was cut in its last value was read

A cut VCF, BED or GFF3 file gave a depth of 56 for 5678, and lost its other rows.

**Found by** an independent review of the text readers.

**Cause.** The end of a file counted as the end of a line.

**Fix.** In these formats and GTF, a last line with no end fails the job unless `lastline=whole` is given. Many writers of CSV leave that end out, so there it shows nothing.

**Cost.** Files that were typed by hand may need the option: 28 of the 1,792 in the tests of bcftools, hts-specs and bedtools do.

**Test.** `TestALastLineWithNoEndFailsWhereWritersEndIt`.

**Still open,** and expected to fail: `test_a_csv_file_that_is_cut_gives_no_other_sum`.
