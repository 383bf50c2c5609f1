# A report left out the deaths and replacements that a lost coordinator had not logged

**How it showed.** A review killed ten of 1,000 workers, and then the coordinator. The output was exact, but the report counted seven replacements and listed no death.

**Cause.** Incidents reached the log only with a save or a redo. The next coordinator adopted a replacement like any other worker.

**Fix.** Every entry carries the incidents since the last, so a death goes with the entry that bars its worker. A replacement gets such an entry at the next tick, which repeats its rank's floor.
If the coordinator dies before that, the next sees a rank that has lost a worker and has no replacement in the log, and counts the worker that it adopts there.

**Test.** `TestATakeoverKeepsEachDeathAndReplacementOnce`.

**Cost.** Up to two entries for a death, where there was one. Nobody waits for the second, but a save may follow it.
A death that no coordinator lived to log is not listed, though its replacement is counted.

**Tries that failed.** An entry with incidents and no floors needed a new version of the log, and the fault tests' checker rightly refused it.
At first a replacement was also forgotten once it was logged, so that its other calls failed the job and did not just cost the round: `TestAReplacementMayExplainAMismatchAlsoOnceItIsLogged`.
