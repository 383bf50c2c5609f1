# A renamed column escaped the check of a dataset's partitions

A query that reached a dataset's partition column by another name got the value that the file stored, where pyarrow gives the path's.

**How it showed.** An independent review moved a file without statistics to another partition, and asked for `FROM t AS u(id, place)`.

**Cause.** The Python package checked only the columns that it expected to be read, and guessed those from the words of the query.

**Fix.** It checks every stored partition column, and writes what it finds into the list as `name:type:reason`. The command refuses a job that reads such a column, as it does for any other conflict. The guessing is deleted, for joins too.

**Cost.** A dataset whose files all store a partition column has it checked even if the job does not read it.

**Test.** `test_a_column_that_contradicts_its_path_is_refused_under_any_name`.
