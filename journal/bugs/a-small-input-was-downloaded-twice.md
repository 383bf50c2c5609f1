# A small input was downloaded twice

`TestWorkersDownloadWhileTheJobIsPlannedAndKeepTheirTickets` failed under load: a worker made two calls for an object that it had begun to download during the plan.

We ran 24 processes on two cores, under the race detector, each with four runs of the test. There were three causes.

| Change | Processes that failed, of 24 | Cause that it removes |
|---|--:|---|
| None | 21 | |
| A read of a whole object waits for the download | 20 | A read of under 1 MiB never waited, since a footer comes sooner by a request of its own. That also caught every small object. This was the product's bug, and needs no load: the step only has to come before the answer |
| The test's plan ends once the answer has been taken | 15 | A download that is overdue when the plan ends is given up, as it should be. The test ended its plan as soon as the server had seen the request |
| As a trial, what is downloaded is kept for an hour | 0 | A worker keeps it for 5 s, since no plan has left room for it. With a twelfth of a core, the step came later than that |

We first took the product's bug for the whole cause. The 5 s stay, since they protect a worker's memory. In CI the test has [two cores of its own](../test-time.md#one-budget-of-cores).

**Test.** `TestASmallObjectThatIsOnItsWayIsNotDownloadedAgain`.
