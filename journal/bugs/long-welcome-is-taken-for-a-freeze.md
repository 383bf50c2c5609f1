# A worker that needed more than 3 s to read its Welcome was replaced as frozen.

**How it showed.** In an independent review, a Python program with a module of 2 MB ran on links of 6 Mbit/s. Every worker was replaced before it had read its Welcome, until the job failed and blamed memory and lifetime.

**Cause.** The coordinator watches a worker from when it queues the Welcome, and the worker sent nothing until it had read all of it. It also gave the whole message 10 s, its search for a coordinator 30 s, and a spare 5 s. And a rank that has not registered after 12 s is reported by its peers.

**Fix.** While any message takes longer than a heartbeat's interval to arrive, the worker says so at that interval. Its limits now count from the last bytes that came. The detector does not hold a missing link against a worker that is still receiving and has not registered.

**Test.** `TestAWorkerShowsLifeForAsLongAsItsWelcomeArrives` and `TestASpareWaitsForAWelcomeThatIsArriving` in `internal/worker`, and `TestAWorkerThatIsStillReadingItsWelcomeIsNotCutOff` in the detector.

**Cost.** The control protocol has one more message from a worker, `receiving`.
