# A stored timestamp won over a path that had another

A file under `ts=2024-06-01` that stored `ts` as 2020 gave 2020, where DuckDB gives the path's value and a date would have been refused.

**How it showed.** It was a known issue. An independent review pointed out that no time zone explains four years.

**Cause.** Since a path need not have a zone, timestamps were not compared at all. Nor were times, decimals, unsigned integers, or booleans spelled `True`.

**Fix.** A path's text gives the values that it can mean, and the statistics must allow one of them. That is one value, unless the column has instants and the text has no zone. Then it is one for each quarter of an hour from -12 to +14 hours. `verify` compares timestamps too.

**What else was weighed.** Taking a path with no zone as UTC would refuse a sound table whose writer spelled local time.

**Cost.** None to speak of.

**Test.** `TestAStoredPartitionValueMustBeOneThatItsPathCanMean`.

**Test of what is left.** [instant-some-hours-off-its-path.py](../../test/known/testdata/instant-some-hours-off-its-path.py) is expected to fail. No fix is possible for it: its file and its path are those that a right writer makes three hours west of UTC, and the stored instant is then the true one.
