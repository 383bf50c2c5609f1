# A long list on a collated column killed small workers

An `IN` list of 110,000 strings killed workers of 128 MiB if its column had Spark's `UTF8_LCASE` collation.

**Found by** an independent test of the fix for [long lists](long-in-list-kills-small-workers.md).

**Cause.** The collation wraps each item in three calls, which makes eight nodes of it. Packing looked only through casts, so it packed none, and [nothing counted them](computed-items-of-a-list-kill-small-workers.md).

**Fix.** A string that is computed from constants is packed as its value. One that fails, is NULL or has over 1,024 bytes stays as it is, and is counted.

**Rejected.** Counting alone would have refused a query that can be answered.

**Cost.** The coordinator computes each such item once.

**Test.** `TestComputedStringsArePackedAsTheirValues`.
