# A table with only NULLs in a list was refused

A pyarrow table was refused if a list's elements, or a member of them, had Arrow's null type.

**Found by** an independent review of the Python client.

**Cause.** Every column was cast, also to its own type, and pyarrow's cast gives a nested null array a wrong length.

**Fix.** Only a column with a dictionary that must change is cast.

**Test.** `test_a_frame_gives_what_its_own_file_does` in `python/tests/test_frames_as_files.py`.
