# A named index was lost if a column had its name

The index of `groupby("depth").agg({"depth": "count"})` was missing from the output, with status 0.

**Found by** an independent review of the Python client.

**Cause.** Every column called `__index_level_N__` was taken for an unnamed index. pyarrow also gives that name to a named one whose name is taken.

**Fix.** A level is unnamed if pandas' metadata says so. A relative was fixed with it: a pyarrow table made from a frame with a named range index has that index only in its metadata, and lost it too.

**Test.** `test_a_frame_gives_what_its_own_file_does` and `test_only_the_named_levels_of_an_index_are_columns` in `python/tests/test_frames_as_files.py`.
