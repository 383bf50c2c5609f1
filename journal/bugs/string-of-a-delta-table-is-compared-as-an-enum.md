# A string of a Delta table was compared as an enum

A string column of a Delta or Iceberg table was compared in the order of the categories that its first writer had left in the files.

An independent test of the fixes to [column meanings](../meaning-in-the-type.md) found it. It was never released.

After `write_delta` of a Polars enum, `c >= 'lo'` counted 3 rows where deltalake counts 2. Appending a row lowered the count, and after a compaction the query failed.

The files' Arrow schema was believed even under a declared schema. That schema says "string", and any writer may add any text, so categories are now dropped when such a table is described, in nested parts too.

The cost: the output has a string where 08eb69c1 passed the enum on. That is what the table's own library reads.

Shown by `test_a_string_of_a_table_with_a_schema_is_text_whatever_its_files_say` in `python/tests/test_meaning_edges.py`.
