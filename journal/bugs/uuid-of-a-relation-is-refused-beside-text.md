# A relation's UUID was refused beside text

Once a DuckDB relation kept its UUIDs, they could no longer be joined with text, or committed to a table's string column.

An independent test of [that fix](duckdb-relation-loses-its-types.md) saw it. 08eb69c1 ran both, since it got the UUIDs as text.

Going back to text would have broken the join with a file's UUIDs. So a join now compares a UUID with text by the rule of its SQL, which is DuckDB's: the text is cast. A commit spells a UUID for a string column, in nested parts too.

The cost: text that is no UUID fails the job, where 08eb69c1 found no match for it, and capitals now match. `verify` refuses such a key, and a full join needs it as `id=id`. A cast to `VARCHAR` in the relation avoids all of these.

Shown by `test_a_uuid_is_a_key_against_text_as_in_duckdb` and `test_a_uuid_fits_a_table_s_string` in `python/tests/test_frames_as_files.py`.
