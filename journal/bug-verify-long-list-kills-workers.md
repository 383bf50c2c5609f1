# `verify --workers` lost its workers to a page that none could hold.

**How it showed.** It was tried on the table of [the long list](bug-long-list-kills-workers.md). Eleven workers of 256 MiB were killed, and the check blamed their ending.

**Cause.** `verify` decodes a page whole, and keeps sums for a whole row group, without looking at their size.

**Fix.** A worker stops the check, with a sentence about memory, before a page or a row group that alone would take three quarters of its memory. Smaller ones can still add up to too much.

**Test.** `TestAPageThatNoWorkerCouldHoldStopsTheCheckAtOnce`.

**Cost.** None.
