# A DuckDB relation lost its types

A relation's UUID, JSON, GEOMETRY and TIMETZ columns got other types than its own file has, and the greatest UHUGEINT became -1.

**Found by** an independent review of the Python client.

**Cause.** The rows were taken from DuckDB's Arrow stream, whose default conversion loses these.

**Fix.** [A frame gets the types of its own library's file](../tables-in-memory.md#who-writes-the-files). DuckDB would write a HUGEINT, as any sum of integers is, as a DOUBLE, where the stream had it exact. So those are cast to `DECIMAL(38, 0)`, and a value that does not fit refuses the call.

**Test.** `test_a_frame_gives_what_its_own_file_does` and `test_duckdb_s_sums_stay_exact` in `python/tests/test_frames_as_files.py`.

**Cost.** A relation with such a type is written twice: whole, and then in pieces.
