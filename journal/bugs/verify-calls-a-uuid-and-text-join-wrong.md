# verify called a join of UUIDs and text wrong

`verify` said that the right output of a join of UUIDs with text was wrong, where the manual says that it refuses such a key.

An independent test of [the fix that allowed such joins](uuid-of-a-relation-is-refused-beside-text.md) found it. It was never released.

That fix changed only the planner. `verify` took both keys for bytes, and compared 16 with 36. At first it then refused the key, and a full join needed it as `id=id`, though 08eb69c1 ran both for a DuckDB relation.

`verify` now hashes such text as the UUID that it spells. The second parser that we had feared is six lines. A full join gives its key as a UUID, from the cast that it computes anyway.
DuckDB refuses that join, so it is no guide. Giving text would have needed a second cast, and equal keys could then be spelt in several ways.

The cost: the key of such a full join is a UUID, where 08eb69c1 gave text.

Shown by `test_a_full_join_of_uuids_and_text_gives_uuids_and_is_verified` and the test before it in `python/tests/test_frames_as_files.py`.
