# A report leaves out the deaths and replacements that a lost coordinator had not logged

**How it showed.** A review killed ten of 1,000 workers, and then the coordinator. The output was exact, but the report counted seven replacements and listed no death.

**Cause.** Incidents reach the log only with a save or a redo. The next coordinator adopts a replacement like any other worker.

**Open.** No fix was tried. The entry that bars a worker could carry its death, but it is written before the successor is admitted, so the replacement would need
an entry of its own. `--events` has them all, and what the workers cost is counted.
