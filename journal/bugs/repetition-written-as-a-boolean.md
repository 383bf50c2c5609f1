# A file that fastparquet wrote with `has_nulls="infer"` was joined with other values than it holds

**How it showed.** Of the strings `a`, NULL, `c`, `d`, the output had `\x03\r`, `a`, `c`, `d`, with status 0, and `verify` agreed. Integers in such a column became other integers. A column without NULLs came through, but fastparquet read the output's timestamps as NULLs and crashed on its integers, and Polars could not open it. Random joins of the files of five writers showed the last of these. Who found it was not recorded.

**Cause.** fastparquet 2026.11 then writes each column's repetition as a Thrift boolean, where the format has a number. Decoders pass over a field of the wrong type, and we took a column with no repetition for a required one. So its definition levels were read as values. pyarrow 27 and DuckDB 2.0 return the same wrong values. We also copied the column to the output's schema with no repetition.

**Fix.** If a column has no repetition, the schema is decoded again for the boolean: true is optional, and anything else is required. `verify` does the same in its own code.

**Test.** `TestARepetitionThatIsWrittenAsABooleanIsUnderstood` in `test/endtoend`, on a file from fastparquet.

**Cost.** None for other files.
