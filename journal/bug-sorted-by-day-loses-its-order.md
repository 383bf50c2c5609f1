# A lookup mixed the rows of a sorted table whose first rows did not show the order.

**How it showed.** An independent review joined a table with 100,000 rows a day. The output's days were mixed.

**Cause.** Rows were regrouped unless the first 4,096 of two files showed an order, and those were all of one day.

**Fix.** The burden of proof is turned round. Rows are regrouped only if the sample shows every column to go up and down often. A column that is constant there, a list, or a column that is not read might be the one that the table is sorted by, so the order is then kept. In that case the footers' statistics also tell `--plan auto` of an order. An order that shows in no column, such as that of a hash, is still taken for none.

**Test.** `TestALookupKeepsAnOrderThatTheFirstRowsDoNotShow` and `TestRowsAreRegroupedOnlyIfEveryColumnIsSeenToBeInNoOrder`.

**Cost.** Unsorted tables with such a column, a partition column among them, are no longer regrouped, so their output can be larger. `nightly` still is.
