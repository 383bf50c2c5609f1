# Lost uploads failed the job

A job failed at once if the store lost most ranks' unfinished uploads, though no work had been tried twice.

**Found by.** An independent test of the promises, in a directory and on versitygw. Release 08eb69c1 has it too.

**How it showed.** The four open uploads of a join were removed in mid-round. It ended with "workers failed 3 times in round 1", and resumed. With two of four lost it was exact.

**Cause.** An upload that was gone as it was written reached the coordinator as an error of the step. If most ranks have one of those, the program is taken to be at fault.

**Fix.** The worker names the upload as lost, for an output file and a scratch object alike. That still counts towards its rank's three tries, but not towards the rule about most ranks.
We did not ask for a redo of the round, as for a lost exchanged object: one lost upload would then cost every rank's work.

**Cost.** A store that loses every upload as it is written ends the job after three tries, not one.

**Tests.** `TestAnUploadThatIsGoneAsItIsWrittenIsReportedAsLost` in `internal/worker`, and `TestRanksThatAllLoseTheirUploadsEachGetTheirTries` in `internal/coordinator`.
