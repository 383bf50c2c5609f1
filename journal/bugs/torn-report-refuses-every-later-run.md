# A torn report refused every later run

After a full disk had cut a report short, `lockstep run` refused to write over it.

**Found by** an independent test of the operator's tools. `08eb69c1` does not have it.

**Cause.** A file counted as a report only if it was whole JSON.

**Fix.** The first two fields are enough. A disk cuts at a block, long after those.

**Rejected.** To write beside the file and rename it would need a right to the directory, and would break links and `/dev/stdout`.

**Test.** `TestAReportThatWasCutShortIsStillTheCommandsOwn`.
