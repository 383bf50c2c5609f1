# An overwrite from an old Iceberg object undid a change of schema

If another writer renamed a column and added one of the old name, an overwrite from an object that was loaded earlier moved the values into the new column.

**Found by** an independent review of the Python client. Release 08eb69c1 has the bug too.

**Cause.** The version that an input reads was its snapshot's id, which a change of schema keeps.

**Fix.** An input counts as another version if any of its names, nested ones too, has another field id in the table now, or none. A column that was only added does not count, since that job is exact.

**Cost.** None.

**Test.** `test_an_iceberg_table_is_not_overwritten_by_names_that_have_moved`.
