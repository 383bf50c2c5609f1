# Partitions, inputs and versions that were not UTF-8 were silently given other names

**How it showed.** An independent review wrote to two Latin-1 partitions, and got one. A job with a raw digest as an input's version was refused by its own command, since its inputs seemed to have changed.

**Cause.** File names, inputs and the program's version are JSON strings in the log and in messages.

**Fix.** What only Lockstep compares keeps its bytes: `wire.Escape` writes such a string as `bytes:"M\xfcller"` where it enters. A partition or a suffix that is not UTF-8 fails the job, because `_SUCCESS` is JSON that other programs read, and S3 has no such keys.

**Test.** `TestAFileWhoseNameIsNotUTF8FailsTheJob`, `TestInputsAndVersionsAreComparedByTheirBytes`.

**Cost.** None.
