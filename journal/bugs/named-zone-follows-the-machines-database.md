# A named zone followed the machine's database

Noon in Almaty was 06:00 UTC for 07:00 on a machine with old zones, so the workers of one job could disagree.

**Found by** a review of the known limits, after [an earlier fix](named-zone-follows-the-machines-files.md) had left it.

**Cause.** `time.LoadLocation` prefers the machine's files to the copy in the executable.

**Fix.** The executable has its own archive of IANA's 2026f, and reads no other. Times before 1970 are cast again, and names match in any case.

**What did not work.** Go's own archive, 2025c, was the first choice. At two days of each year from 1880 to 2044 it differs from DuckDB 2.0.1 in 99 zones before 1970, and in 13 from 2027 on, among them Vancouver. The files of Python's `tzdata` 2026.6 differ in none.

**Cost.** The archive has 246 kB, and replaces Go's of 408 kB. It must be renewed by hand when DuckDB's is.

**Test.** `TestEveryZoneHasDuckDBsOffsets` in `test/queries`, and `TestAMachinesOwnZonesAreNotRead` in `internal/engine/expr`.
