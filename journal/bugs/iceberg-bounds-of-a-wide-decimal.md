# Iceberg's bounds of a wide decimal are wrong

A committed file's bounds for a decimal of over 18 digits could leave out its negative or its positive values, so filters skipped the file.

**How it showed.** An independent review of commits to tables found it. A scan for `amount < 0` found none of 100 rows in a file of several row groups.

**Cause.** The row groups' bounds were compared as bytes, in which a negative number is the greatest.

**Fix.** They are decoded first.

**Test.** `test_a_table_is_read_as_if_its_own_library_had_written_it` commits drawn rows both ways, and then filters, deletes, compacts, vacuums and reads again. Two of its four Iceberg tables fail with only this fix taken out.

Two other suspects were not ours. pyiceberg's filter misses an infinite float, and Spark's misses the date 1582-10-10 in a Delta table. Both do the same when the table's own library has written the row.

**Cost.** None.
