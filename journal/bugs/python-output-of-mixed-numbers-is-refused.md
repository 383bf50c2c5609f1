# A Python program failed for files whose numbers had different types, though they read back exactly

**How it showed.** An independent review wrote 0.0001 after a decimal32(9, 6), an int32 after a decimal128(18, 2), and the decimal 1.25 after a float. All three had been committed and exact before [the files were compared](output-files-with-different-schemas.md).

**Cause.** `_holds` judged those pairs by their types.

**Fix.** Values decide. A file says whether its decimals are stored in 32 bits, whether its floats and decimals are the same as floats of either width, how many digits its floats need, and which units hold its times of day. Whether a decimal takes an integer type is asked of pyarrow, which goes by the type.

**Test.** `test_files_of_different_types_are_committed_if_pyarrow_and_duckdb_get_every_value_back`, and `test_a_mistake_fails_the_job_at_once` for values that would change. Of 2,177 drawn pairs of numeric files, read with pyarrow and DuckDB, none was accepted that either reader changed.

**Cost.** `write` makes a few more passes over floats and decimals. Readers convert between the two by a power of ten, in floating point, so a mix is refused if that product needs rounding: DuckDB reads 0.5 as 0.5000000000000000452984832 at a scale of 25.

**Review.** Half floats and binaries of a fixed size, in the first file, took only their own type, and a category that no row used could refuse a file. Values now decide there too, and the same two tests have the cases. Of about 39,000 pairs of all kinds of types, the only accepted ones that a reader changed had a decimal of more than 38 digits, which DuckDB reads as a float in any file.

**Left open then.** Some pairs are refused although both readers get them back, and they were committed before the files were compared. One kind is a float and a decimal whose roundings happen to cancel, as in 26 of the 2,177 pairs: 10000.0 survives a decimal(38, 18), and 12345.125 does not. Telling those apart takes each reader's own arithmetic, which is not ours to rely on. The others are JSON with strings, floats of 2^63 or more with integers, and lists that are all empty with lists of another type.

**Fixed later.** The files are now [rewritten in one schema](polars-cannot-read-a-programs-output.md), so no reader's arithmetic matters, and `_holds` is gone. JSON beside strings still fails the job, since they are different types.
