# A library in a Latin-1 folder got the old answer

An edit of a Python library was not noticed if its path was not UTF-8.

**Found by.** An independent test of users' programs.

**Cause.** Python told of places in JSON, and Go read the odd byte as U+FFFD. Nothing was at that path, so the library counted as absent both times. 08eb69c1 has it too.

**Fix.** Python spells such strings as `internal/exactjson` does. A job's arguments now go through that package as a whole, since the paths of the program's own files were changed likewise. `os.DirFS` refuses such names, which hid folders inside a package and failed `deploy`, so `library.Dir` replaces it.

**Cost.** None.

**Tests.** `test_a_library_counts_in_a_folder_whose_name_is_not_utf_8`, `test_a_program_in_such_a_folder_has_its_data`, `TestAPackageMayHaveAFolderWhoseNameIsNotUTF8`.
