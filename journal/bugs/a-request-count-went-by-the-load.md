# A test's count of requests went by the load

`TestAJobKeepsToItsRequestsAndBytes` failed once, with 119 requests of the coordinator where 118 are allowed.

**Cause.** The test took the report's retries away from all that the store had seen. We printed every request of six runs on starved cores, and found three flaws:

- When a completion is hedged, the hedge may be answered before its twin has made the object. The client then rightly looks at the object a second time. That look is no retry, so it was counted: up to three more in a run.
- The report is written before the job has tidied up, so it lacks the last retries.
- A retry that is cancelled before it reaches the store was taken away, though it had never been counted.

The runs gave 114 to 117. That mattered only because the usual count had crept from the recorded 111 to 116, within the 7% that the test allows.

**Fix.** The test counts the first tries that the store saw, and leaves out one look for each repeated completion. Nine runs of nine on starved cores then gave 116.
We left the recorded figure at 111, so the limit is still 118.

**What is left.** Three more requests will fail the test. The job asks twice for `out` and for `out/` before it plans, so there are some to save.
