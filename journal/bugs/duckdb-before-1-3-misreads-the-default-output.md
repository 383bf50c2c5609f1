# DuckDB before 1.3 misread the default output

DuckDB 0.10 to 1.1 silently read other integers from a chunk in which a plain page followed a delta-coded one, and 1.2 raised an error.

**Found by** an independent review that read outputs with older releases of the promised readers.

**How it showed.** A left join in which one row in 2,000 had a partner: DuckDB 1.1.3 read 148 of 517 matched rows wrongly, or raised "Out of buffer". The files were valid, and pyarrow and DuckDB 1.3 read them right.

**Cause.** The writer chose between deltas and plain values for each page anew. No common writer does, and those releases keep their delta decoder when a plain page follows.

**Fix.** No plain values follow delta-coded ones in a chunk. Once a chunk has deltas, later pages have them too, whether or not they pay. If a page has a difference of over 28 bits, which fastparquet misreads,
it stays plain and the chunk's earlier pages are written again as plain ones. A page of NULLs alone may still follow deltas: DuckDB 0.10.3, 1.0.0, 1.1.3, 1.2.2 and 1.3.2 read 3M rows with such pages, outliers and lists right.

**Not chosen.** Delta-coding the page with the large difference too is free, but would trade DuckDB's wrong numbers for fastparquet's.

**Cost.** A chunk of close integers with one far outlier loses the deltas of the pages before that. The 3M rows above, where four of seven columns are made so, took 31 MB where they had taken 15. Chunks whose pages are alike are unchanged.

**Test.** `TestNoPlainValuesFollowDeltasInAChunk`.
