# From Python, an empty name in a list of files added the current directory to the table

**How it showed.** An independent review read the code, and a test gave `text.split("\n")`, which ends with an empty string, as a table. The Parquet files of the current directory were joined too, with no error.

**Cause.** An empty name was made absolute like any other.

**Fix.** It is refused, for a table and for `out`, as the command and `join.Run` refuse one.

**Test.** `test_an_empty_name_in_a_list_is_not_the_current_directory` in python/tests.

**Cost.** The current directory must be written as a dot.
