# Spark cannot read an Iceberg commit

Spark with Iceberg 1.9 failed on any query of a column that Lockstep had committed in delta encoding.

**How it showed.** An independent review of commits to tables found it. Its vectorized reader does not know `DELTA_BINARY_PACKED`. Our own test had only Iceberg 1.10, which does.

**Cause.** A table's files were encoded like any other output.

**Fix.** They keep to plain pages and small dictionaries. Copied chunks never had another encoding.

**Test.** `test_a_table_is_read_as_if_its_own_library_had_written_it` looks at the encodings in the footers. Iceberg 1.9 itself was not run again.

**Cost.** A million of `gen`'s variants take 44.1 bytes a row in a table, and took 42.9.
