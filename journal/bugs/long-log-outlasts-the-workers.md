# A takeover could need longer to read the log than the workers wait for a coordinator

**How it showed.** By arithmetic, in a review of [the entries that bar workers](replaced-worker-gets-its-rank-back.md). Deaths and handovers can add one
for each of the coordinator's ticks. At S3's 30 ms a read, 1,000 entries take the 30 s after which every worker ends. `status` and a resume were as slow.

**Cause.** The entries were read one by one.

**Fix.** The more entries a reader has found, the more it asks for at once, up to 128. They are still applied in order, and the log still ends at its first gap.
A short log, and a standby that finds nothing new, take the same requests as before.

**Test.** `TestALongLogIsReadWellBeforeTheWorkersGiveUp`: on its fake clock 5,000 entries took 150 s, and now take under 5.

**Cost.** Up to an eighth more reads, of entries that are not there.
