# Older Polars cannot read our Delta partitions

One commit by Lockstep makes a whole partitioned Delta table unreadable for Polars before 2.2, until its files are rewritten.

**Found by** an independent test of the clients.

**Cause.** Our folders have names such as `p0=_chr1`. Those releases take the partitions from the paths, and not from the log.

**Open.** No fix has been tried. For Delta, a folder could be `COLUMN=VALUE` wherever the value is plain.

**Test.** `test/known/testdata/slow/older-polars-cannot-read-our-delta-partitions.py`, which is expected to fail.
