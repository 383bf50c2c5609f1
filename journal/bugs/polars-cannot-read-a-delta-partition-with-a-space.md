# Polars cannot read a Delta partition with a space

After Lockstep committed a partition whose text had a space or a letter beyond ASCII, Polars could not read that Delta table on S3.

**How it showed.** An independent review of commits to tables found it. `read_delta` raised for the whole table after a row for "whole blood".

**Cause.** The directory's name had only Hive's escapes, and deltalake gives another key for a file with such a character.

**Fix.** A text with anything but letters, digits, `_`, `.` and `-` is in base64 in the name, which leaves readers nothing to escape. The table's own metadata has the value. Over 186 bytes that would not fit a name, so the text stays as before, and is refused for Delta on S3.

**What did not do.** Escaping as deltalake does, with `%XX`, would leave room for 83 bytes where 250 were allowed.

**Test.** `test_polars_reads_deltas_partitions_on_s3` and `test_a_partition_may_be_a_long_text`.

**Cost.** Such directories cannot be read by eye.
