# A standby that was paused across a restore never takes over

A standby neither took over nor ended if its job had been restored and resumed while it was paused.

**Found by.** An independent test of the log's chain and of standbys. 08eb69c1 has it too.

**Cause.** It keeps the history that it has read. The next entry does not follow that, and any error in reading counts as a sign of life.

**Fix.** If an entry does not fit, or the leader does not answer, the standby looks whether the last entry that it read is still there, and if not reads the log anew. The second condition is for a restored log that is
still shorter, in which nothing fails to fit. An entry that stays unusable is no longer a sign of life.

A standby that has seen a log go back, and takes over from the same run, begins a run of its own. So [that run's woken workers](restored-log-still-adopts-a-frozen-runs-workers.md) cannot reach its own. One that was started after the restore cannot know of it.

**Cost.** One more read twice a second while the leader is silent.

**Test.** `TestAStandbyReadsARestoredLogAnew`.
