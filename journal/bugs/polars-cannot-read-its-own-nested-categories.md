# Polars could not read its own nested categories

Polars panicked on an output that had its categories in a list, an array or a struct.

**Found by** an independent review of the Python client.

**Cause.** The client gave those dictionaries signed indices, and kept Polars' metadata on them. Polars reads nested ones only with its own unsigned indices.

**Fix.** [A frame gets the types of its own library's file](../tables-in-memory.md#who-writes-the-files). A Polars frame that the caller has made a pyarrow table of keeps its indices too.

**Test.** `test_a_frame_gives_what_its_own_file_does` and `test_polars_reads_its_categories_after_they_came_through_pyarrow` in `python/tests/test_frames_as_files.py`.
