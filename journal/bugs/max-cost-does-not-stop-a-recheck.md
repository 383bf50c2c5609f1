# `--max-cost` did not stop the workers of a recheck

Workers that read the output back after the commit ran on past `--max-cost`, and the job was reported as a success.

**Found by** a review of the promises. 292337b7 had added "The workers of a recheck are not stopped" to the promise, where it should have fixed this.

**Cause.** The state machine enforces the limit, and it is over once the commit is logged. Readers hold no rank, so it knew nothing of them. Only the report added their cost.

**Fix.** At each heartbeat of a reader, the same check is made of the job's usage plus all the readers'. If it fails, publishing ends as it does on Ctrl-C, with no `_SUCCESS`.
The commit is in the log, so the same command with a higher limit runs no round again. We did not let the coordinator read the rest itself, since requests cost money too.

**Cost.** A job that passes its limit in the recheck now fails, and the next command rechecks from the start. The limit still leaves out the coordinator's own requests, which the report counts.

**Test.** `TestMaxCostStopsTheWorkersOfARecheckAndAHigherOneResumesIt`. We also stalled the readers of a real join on an S3 server: it stopped at its limit of $0.02, and was resumed and verified.
