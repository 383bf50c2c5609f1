# A nested column that is all NULL in one file can make another file's timestamps unreadable

**How it showed.** An independent review had 9999-12-31 in microseconds in one file's struct, and a file whose structs were all NULL and declared nanoseconds. The job was refused, as it was at b816a44.

**Cause.** A column is known to be all NULL only if it is flat, or its file has no rows. So the table takes the finer unit, which cannot hold that date.

**Open.** No fix was tried.

**Test.** `null-member-changes-the-unit.py` in `test/known`.
