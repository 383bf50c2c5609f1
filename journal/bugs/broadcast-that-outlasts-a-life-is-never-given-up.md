# A query fails if a worker cannot read a broadcast table in one life

A query failed where `join` finished, because each new worker had to read a whole broadcast table first.

**Found by.** An independent test of the real command.

**How it showed.** The table had 20 MB. Six workers lived for 12 s, on links of 10 Mbit/s.

**Cause.** A broadcast is chosen by memory, and not by the link or the lifetime. Planning the round again only gives it fewer probe rows.

**Open.** No fix has been tried yet.

**Test.** [Its script](../../test/known/testdata/slow/broadcast-that-outlasts-a-life-is-never-given-up.py) is expected to fail. `make known` runs it.
