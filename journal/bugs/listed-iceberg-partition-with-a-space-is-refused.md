# A list of Iceberg files was refused for a space or a NULL in a partition

The list of live files that a refusal advises was itself refused, saying falsely that a path contradicts its file.

**Found by** an independent review of the Python client. Release 08eb69c1 has the bug too.

**Cause.** Iceberg's writers spell `New+York` and `null`. The comparison knew only Hive's spellings.

**Fix.** A file with field ids agrees with its path if it does in either spelling. The stored value is the one that is read, as before.

**Cost.** None.

**Test.** `test_a_list_of_iceberg_files_may_have_a_space_or_a_null_in_a_partition`.
