# One table in memory got another's rows

With a mapping that loads each table when it is asked, such as a shelve, a query summed an earlier month's rows under a later month's name.

**Found by** an independent review of the Python client.

**Cause.** A call remembered the tables that it had written by `id`, and did not hold them. A freed table left its address to the next, which was taken for it.

**Fix.** The call holds each table until it ends. So all of a mapping's tables are in memory at once, as a dict's are.

**Test.** `test_tables_that_are_made_one_at_a_time_each_have_their_own_rows` in `python/tests/test_frames_as_files.py`.

**A try that failed.** The first test ran a query on a shelve of twelve pyarrow tables, and passed without the fix, since no address happened to be used twice. It now stages a hundred, each freed before the next is made.
