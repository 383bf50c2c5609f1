# A page that was only passed over failed the job

A join on workers of 256 MiB failed at once with "a page that is larger than there is room for", for a page of which the worker wanted no row.

**Found by** an independent test of the limits, with DuckDB's pages of 100 MB. Whether it failed went by how the rows fell to ranks.

**Cause.** There were two ways past a page. One hopped from header to header, but only in a row group that was streamed, and only if 2 MiB lay before the row. The other took each page whole, and reserved its expanded size.

**Fix.** There is one way. A page before the first wanted row takes no room, and those of its bytes that are not in hand are not fetched.

**Cost.** Such a page's checksum is no longer compared. Whoever reads its rows does that.

**Test.** `TestAPageThatIsPassedOverNeedsNoRoom`.
