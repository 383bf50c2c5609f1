# Sound files of DuckDB 1.3 were called damaged

Any file of DuckDB 1.3.0 to 1.3.2 with a full row group and a column of few values was refused, with "a page has more values than its levels and the schema call for".

**Found by** an independent review that read files of many releases of each writer.

**Cause.** Values that are left over at the end of a page count as damage, for writers that are known to leave none. Those releases pack dictionary indexes in blocks of 256, and write the last block twice if it is full. Their row groups have 480 times 256 rows.

**Fix.** For those releases, the check leaves out pages of indexes. Their plain pages are still checked.
The same check was tried on 36 files by parquet-mr 1.8 to 1.18 in apache/parquet-testing, and refused none. `nation.dict-malformed.parquet`, whose last page runs past its chunk, is refused for that.

**Cost.** Damage to the levels of such a page is not seen, as for any writer that is not on the list.

**Test.** `TestTheSpareBlockOfIndexesThatDuckDB13WritesIsNoDamage`, with a file that 1.3.2 wrote.
