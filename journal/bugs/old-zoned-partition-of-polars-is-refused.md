# An old zoned partition of Polars was refused

A table partitioned by a timestamp from when its zone's offset had seconds was refused, because the path has that offset in minutes.

**How it showed.** An independent test of the fixes had Polars write midnight of 1900 in Kolkata. Release 08eb69c1 read it.

**Cause.** The check that a stored partition value agrees with its path took the path's offset for exact, and so did `verify`.

**Fix.** The stored time may differ by whole seconds, under a minute, if it is before 1970, or before 1973 with an offset that is not whole hours. Other times must agree exactly.

**What was weighed.** The first draft allowed seconds after 1969 only for offsets that are not quarters of an hour. Monrovia's -0:44:30 can round to one.

**Cost.** An old value that is wrong by less than a minute is read as it is stored.

**Test.** Three more rows of `TestAStoredPartitionValueMustBeOneThatItsPathCanMean`.
