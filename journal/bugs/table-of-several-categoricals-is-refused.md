# A table of several categoricals was refused

A pyarrow table was refused if its batches had more categories together than their index of 8 bits can number.

**Found by** an independent review of the Python client.

**Cause.** Batches are merged, so that a file's bytes do not depend on them. That merges their dictionaries.

**Fix.** A narrow index is widened to 32 bits first, at any depth. The output's is that wide in any case. Leaving the batches unmerged was not chosen: the same rows in other batches would be another job.

**Test.** `test_a_frame_gives_what_its_own_file_does` in `python/tests/test_frames_as_files.py`.
