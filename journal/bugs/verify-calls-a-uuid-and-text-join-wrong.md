# verify called a join of UUIDs and text wrong

`verify` said that the right output of a join of UUIDs with text was wrong, where the manual says that it refuses such a key.

An independent test of [the fix that allowed such joins](uuid-of-a-relation-is-refused-beside-text.md) found it. It was never released.

That fix changed only the planner. `verify` took both keys for bytes, and compared 16 with 36. It now refuses the key, as it does others that need a cast.

What stays open: such a join cannot be verified, and a full join needs its key as `id=id`. Checking it needs a second parser for all of DuckDB's spellings of a UUID, which was not tried. `test_gap_for_verify_and_full_joins_of_uuids_and_text` shows both.

Shown by `test_verify_refuses_a_key_of_uuids_and_text` in `python/tests/test_frames_as_files.py`.
