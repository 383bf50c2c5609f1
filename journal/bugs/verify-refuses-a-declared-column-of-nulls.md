# `verify` refused a list that declares a type for a column of NULLs, which the join had taken

**How it showed.** A column was all NULL in every file, and stored as integers. With `v:string` in the list's `#columns` the join wrote NULL strings, and `verify` ended with status 2: "has values that are not string". Who found it was not recorded.

**Cause.** Where no file has a value, `verify` keeps the type that the writers guessed, and it asked the declared type to hold that.

**Fix.** It notes that the column has no values, and any declared type then holds it.

**Test.** `TestAListMayDeclareAnyTypeForAColumnOfNulls` in `internal/programs/verify`.

**Cost.** None.
