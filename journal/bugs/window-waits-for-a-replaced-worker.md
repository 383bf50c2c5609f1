# After a lossy worker was replaced, a sender could wait half a minute before it sent anything to anybody.

**How it showed.** Once [the lossy workers of a broadcast](most-workers-lossy-are-kept.md) had all been replaced, the job took 18 to 43 s more in about one run of four, where most took 2. One passed its round timeout that way. We found it while fixing the bug that had kept those workers.

**Cause.** The sender's window was full of frames for the old worker, whose markers would never be echoed. It waited three round trips for them, and the loss had stretched its estimate of one to many seconds.

**Fix.** A replacement ends the wait for all markers. So does a new attempt, since receivers drop the frames of the old one unanswered. In 19 runs since, the job ended within 3 s of its last replacement.

**Test.** `TestFramesThatWillNeverBeEchoedDoNotKeepTheWindowClosed` in `internal/exchange`.

**Cost.** A sender may have two windows in flight just after either.
