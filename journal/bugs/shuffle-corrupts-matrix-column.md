# A Python shuffle gave rows other rows' matrices

**How it showed.** An independent review shuffled 8 MB with a column of 2 x 2 matrices. Past the first piece the matrices were wrong, and the job committed.

**Cause.** A piece is a slice of the table, and pyarrow's `take` counts a slice's offset twice in nested fixed-size lists. A table that the program had sliced itself went the same way.

**Fix.** A nested array is copied, so that no part of it has an offset, before anything is taken from it: `_arrow.unsliced`.

**Test.** `matrices` in `python/tests/programs/tables.py`.

**Cost.** One more copy of each piece's nested columns.
