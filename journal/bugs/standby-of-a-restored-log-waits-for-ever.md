# A standby that was paused across a restore never takes over

A standby neither took over nor ended if its job had been restored and resumed while it was paused.

**Found by.** An independent test of the log's chain and of standbys. 08eb69c1 has it too.

**Cause.** It keeps the history that it has read. The next entry does not follow that, and any error in reading counts as a sign of life.

**Open.** No fix has been tried yet. It could read the log anew after an entry that does not fit.

**Test.** [Its script](../../test/known/testdata/slow/standby-of-a-restored-log-waits-for-ever.py) is expected to fail. `make known` runs it.
