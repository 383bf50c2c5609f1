# A DuckDB table with a NULL in an array column of a fixed size was refused as damaged.

**How it showed.** An independent tester found that a column such as `FLOAT[3]` with one NULL ended the job with "a list goes on although it is empty". DuckDB and Polars read the file.

**Cause.** Against the format, DuckDB gives a NULL array a slot for each element that it would have. The check from [damaged-map-is-passed-on](damaged-map-is-passed-on.md) took those for damage.

**Fix.** In a file whose footer names DuckDB as its writer, the reader drops a slot that goes on with an absent list and repeats the definition level of the slot before it. The output has an ordinary NULL, which pyarrow reads too. `verify` passes over the same slots. All other such levels are still refused, and so are these from any other writer.

**Test.** `TestOnlyDuckDBMayRepeatTheSlotOfANullArray`, in the reader and in `verify`.

**Review.** A tester of the fix flipped one bit, and all of a column's lists became empty, with status 0. The slots of an empty list were dropped too, though an array is never empty. Now only those of a NULL are.

**Cost.** One more pass over the levels of DuckDB's lists that have NULLs.

**A second review.** Damage that happened to leave just these levels still passed, as when another tester's flipped bit emptied the outer lists of a list of lists. The slots are now dropped only if all lists of that depth
in the batch have as many, as arrays do: `TestNullsWithSeveralSlotsAreDamageUnlessAllListsHaveAsMany`. Where lists do have one size, [the values that are left over](damaged-repetition-gives-other-values.md) in a plain or dictionary page show the damage,
unless they are few enough to pass for the padding of its last run.

**What is left is [a limit](../../docs/tables.md#what-a-table-cannot-show).** It is that last case: `TestGapDamageThatLooksLikeDuckDBsNullArrayIsReadAsOne`. It was removed with the fix, and an independent check found that it still shows the gap. Its levels and statistics are those of a sound NULL array, so only a reader that refuses every such array can refuse it.
That test long showed nothing: it cleared levels that the batch did not have, and asked only that the file be read. It sets them, and demands the NULL.
