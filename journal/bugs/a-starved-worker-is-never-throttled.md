# A test of the lab's throttle failed on a busy machine

`TestAThrottledWorkerIsSlowAndCanStillBeFrozenFromOutside` waited for a pause that a starved worker never gets, and its own signal could be merged with the lab's.

**Found by** a full run of our tests, once, beside 24 other labs.

**Cause.** We had guessed at a race in the lab, which looks for a pending stop and then wakes the process. With 24 copies on four cores the test failed 61 times of 121, and never for that reason.
The worker got less than its limit of 0.2 cores from the machine, so the lab rightly never paused it, and the test waited in vain.
Reading also showed that the test's one SIGSTOP is lost if the worker has yet to take the lab's.

**Fix.** The test was wrong. It measures the worker at 0.2 cores as before. It then lowers the limit so far that the lab must pause the worker for long, and sends SIGSTOP until the kernel shows it pending.
It puts the limit back, and demands as before that the worker stays frozen. It passed 144 times of 144 on those four cores, and fails if the lab ignores the pending stop.

**What is left.** Signals cannot make the lab's check and its SIGCONT one step. So a SIGSTOP from outside that falls between them is still lost. The lab's own `freeze` is not affected.
