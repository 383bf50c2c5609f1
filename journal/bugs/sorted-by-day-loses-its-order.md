# A lookup mixed the rows of a sorted table whose first rows did not show the order.

**How it showed.** An independent review joined a table with 100,000 rows a day. The output's days were mixed.

**Cause.** Rows were regrouped unless the first 4,096 of two files showed an order, and those were all of one day.

**Fix.** A lookup always keeps the order. Only a shuffle regroups rows. The sample, and now the footers' statistics too, only tell `--plan auto` that there is an order worth paying for.

**Test.** `TestALookupKeepsAnOrderThatTheFirstRowsDoNotShow` and `TestALookupKeepsAnOrderThatNoColumnShows`.

**Cost.** A lookup of an unsorted table writes more. For `nightly`, at 5 million rows on two workers, it is 301 MB for 268; `--plan shuffle` writes 258. The benchmarks have not been run again.

**Tries that failed.** We first regrouped rows if the sample showed every column to go up and down often. A table that is sorted by the day of a timestamp, or by a hash, looks just so.
