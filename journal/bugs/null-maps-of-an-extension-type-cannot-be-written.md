# A Python program's write raised for a column of maps of UUIDs that were all NULL

**How it showed.** An independent review wrote NULLs of many nested types. Maps of an extension type raised `ArrowNotImplementedError`.

**Cause.** [To compare the files](output-files-with-different-schemas.md), `write` looks at the elements of lists and maps. Where there are none Arrow makes a new array, which it cannot do for a struct with an extension type.

**Fix.** `flatten` takes an empty slice of the elements instead.

**Test.** `test_maps_of_an_extension_type_can_be_written_if_all_are_null`.

**Cost.** None.
