# A throttled question made a job on arm64 another

If Lambda throttled three questions, a Go program was built for the wrong processor, and its own job was refused.

**Found by** an independent test of the operator's tools. `08eb69c1` has it too.

**Cause.** After the SDK's three tries the command guessed amd64, and the executable is a part of the job.

**Fix.** It asks up to ten times in 10 s. If it still has to guess for a reason that may pass, a refusal becomes a failure that says so.

**Rejected.** To fail at once would end jobs on amd64 that outlast the outage today.

**Test.** `TestAFunctionsProcessorIsFoundThroughThrottlingAndWithTheRightsOfDeploy` covers the tries, and `TestARefusalIsAFailureIfAnOutageMadeTheCommandGuessTheProcessor` the status.
