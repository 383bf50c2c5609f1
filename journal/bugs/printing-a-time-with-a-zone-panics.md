# Printing a time with a zone panicked

`SELECT *` of a Parquet time that is adjusted to UTC panicked after the job.

**Found by** an independent review of the text readers.

**Cause.** Its type is opaque, so it is held as bytes. But the quick way to read a column went by the physical type, and gave integers.

**Fix.** That way leaves out opaque types, and the printer spells the time with `+00`.

**Cost.** None.

**Test.** `TestTimesWithAZoneAndIntervalsArePrintedAsDuckDBSpellsThem`.
