# LocalStack could empty a committed file

On LocalStack a completion that stalled for over 10 s emptied its file after the job had ended with status 0.

**How it showed.** An independent review put a sleep of 15 s into the server. Seconds after `_SUCCESS`, the file had 0 bytes.

**Cause.** That server begins each completion by emptying the object, and takes no lock. We send a silent completion again.

**Fix.** A job refuses LocalStack as its output. It knows the server by a header in a reply that its test of the store gets anyway. Tests whose output may be lost set `LOCKSTEP_TEST_ON_LOCALSTACK=1`. This also covers the late deletes that LocalStack accepts after they have expired.

**Not built.** Waiting for the answer to every completion before `_SUCCESS` would mend that run. But a coordinator that takes over cannot know what its predecessor has sent, and must complete the same uploads.

**Cost.** Whoever tests on LocalStack must set the variable, and then has the old risk.

**Test.** `TestLocalStackHoldsOnlyTheOutputOfTests` in `store`.
