# pandas could not read the join of a Polars frame

pandas raised on an output that had a Polars frame's list of strings.

**Found by** an independent review of the Python client.

**Cause.** Polars streams its strings as views. pyarrow recorded that type in the file, the join carried it over, and pandas has no conversion for views in a list.

**Fix.** [A frame gets the types of its own library's file](../tables-in-memory.md#who-writes-the-files).

**Test.** `test_a_frame_gives_what_its_own_file_does` in `python/tests/test_frames_as_files.py`.
