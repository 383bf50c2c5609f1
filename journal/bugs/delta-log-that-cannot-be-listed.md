# A Delta table whose log could not be listed was joined as plain files, with its dead ones

**How it showed.** An independent review joined one partition as a user who could not list `_delta_log`. Dead rows were in the output, and the status was 0.

**Cause.** A refusal to list a directory above the table was taken for there being no log. `verify` took any error for that.

**Fix.** A log that may not be listed refuses the table if it is seen to exist: its directory is there, or in a bucket one of its usual objects can be read. `verify` refuses such a directory too, and no longer passes over other errors. A refusal alone cannot count. S3 refuses a user who is limited to one prefix in the same words whether or not anything is there, so a table whose log may be neither listed nor read is [recognised only by its writer](delta-log-that-cannot-be-listed-or-read.md).

**Test.** `TestALogThatMayNotBeListedIsRefusedIfItIsSeenToExist` in `join/internal/table`, and `TestAFailureToLookForALogIsNotItsAbsence` in `verify`.

**Cost.** Up to five reads for each level above a table that may not be listed. A table called `data`, or a partition, that lies beside an unreadable directory called `metadata` is refused as Iceberg's, and must be given as a list.
