# With `--codec none`, fastparquet could not read an output with a long run of NULLs

**How it showed.** An independent tester made a left join of 300,000 rows with 10. fastparquet raised a `TypeError`. pyarrow, Polars, DuckDB and Spark read the file, which was valid.

**Cause.** A page of NULLs alone keeps the dictionary, in case values follow. If none did, the chunk had a dictionary page of no bytes, and fastparquet takes a read of no bytes for one of the rest of the chunk.

**Fix.** Such a chunk's pages are made plain when it ends, and it has no dictionary, like a short chunk of NULLs. An unused entry would have been simpler, but a reader could take it for a category.

**Test.** `TestALongUncompressedChunkOfNullsHasNoDictionary`.

**Review.** A tester of the fix found the same if values followed, and were written without the dictionary. The rule now asks whether that is empty. `TestAnUncompressedChunkHasNoDictionaryIfItsValuesAfterTheNullsUseNone`.

**Cost.** Such a chunk's pages are copied once more.
