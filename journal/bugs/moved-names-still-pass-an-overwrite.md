# Moved names still passed an overwrite

An overwrite from an Iceberg table's files moved or blanked a renamed column in a map, in another case, or in imported files.

**Found by** an independent test of the clients.

**Cause.** The check went by exact names, and only in files with field ids.

**Fix.** It follows lists and maps by position, ignores case, and uses the table's name mapping.

**Cost.** A query that unites both names rightly by hand is refused too.

**Test.** `test_a_name_that_has_moved_is_known_in_a_map_and_in_another_case`, `test_a_renamed_column_of_imported_files_is_not_made_null`.
