# A pandas frame lost its dtypes

pandas read the `Int64` barcodes of a left join's output as floats, which were all one number, if the table was given as a frame.

**Found by** an independent review of the Python client.

**Cause.** To be rid of an unnamed index, the client dropped all of pandas' metadata.

**Fix.** Only the unnamed levels of the index are taken out of it. [A frame gets the types of its own library's file](../tables-in-memory.md#who-writes-the-files).

**Test.** `test_a_frame_gives_what_its_own_file_does` in `python/tests/test_frames_as_files.py`.
