# An outage of Lambda fails a Python job

A Python job lost its first round and failed if Lambda would not describe the function for some seconds at that round's end.

**How it showed.** An independent test found it, with a stand-in that answered 429 or 500 for 15 s.

**Cause.** After round 1 the plan asks whether the function has been deployed anew. It tried three times, and any error of a plan fails the job.

**Fix.** It asks for as long as the error may pass, by [the one rule for errors that may pass](../errors-that-may-pass.md). The round's timeout ends the wait. The loop that all questions now have was not enough, since it gives up after 30 s.

**Test.** `TestTheCheckOfTheFunctionOutlastsAnOutageThatOneQuestionDoesNot`.

**Cost.** The workers wait meanwhile.
