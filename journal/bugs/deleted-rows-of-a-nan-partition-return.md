# Deleted rows of a NaN partition return

Iceberg's position deletes were not applied in a partition whose value is NaN, if a delete file covered several data files.

**How it showed.** An independent review of tables as inputs found it. A query gave six rows of which two were deleted.

**Cause.** pyiceberg finds delete files by their partition as a key, and NaN equals nothing.

**Fix.** If a partition has a NaN, its index is built again with the values' spellings as keys.

**Test.** `test_position_deletes_in_a_partition_that_is_nan`.

**Cost.** Such a table's manifests are read twice.
