# The example `relatives` read a DECIMAL kinship of 0.01 as 1, and a NULL as sample 0

**How it showed.** An independent review gave it such tables. It joined unrelated families, and committed.

**Cause.** It checked only that the columns exist, and the Parquet library converts the rest without an error.

**Fix.** It reads each column itself. Integers of any width, floats and strings are taken as the numbers that they are. A NULL, a DECIMAL with a fraction, or an id that is no 64-bit integer fails the job, with the file and the column.

**Test.** `TestAValueIsReadAsTheNumberThatItIsOrFailsTheFile`.

**Cost.** The example has one more file, and reads more slowly.

**Since.** That file is gone. The example [reads through package `input`](../programs-read-through-lockstep.md), which converts a value exactly or fails. A DECIMAL kinship now gives the right families, and
a string is no longer taken for a number. `TestAValueIsReadAsTheNumberThatItIsOrFailsTheJob`.
