# Text with dots in JSON became a date

The string `"2024.1.5"` became the date 2024-01-05.

**Found by** an independent review of the text readers.

**Cause.** Strings had all the forms of a CSV cell.

**Fix.** As in DuckDB, a date in JSON has dashes, also after the sample. `dates` or a stated type allows the other forms.

**Cost.** `"2024/01/05"` is now text too.

**Test.** `TestStringsOfJSONKeepTheirText`.
