# A step or a plan that called t.Fatal hung the job until its round timed out

**How it showed.** An independent review called `runtime.Goexit` in a step under locksteptest. The test's own timeout came first, and hid its message.

**Cause.** The goroutine that would have reported the step's end was the one that ended.

**Fix.** A step, an all-to-all's send and receive functions, a plan and `Inputs` are called through `watchdog.Call`, which turns such an end into an error. So does the watchdog under which a forecast runs.

**Review.** That took one kind of send, through the store with no receive function, off the step's goroutine, so its panic ended the process. A panic in any send or receive function is now the step's error.

**Test.** `TestAProgramThatEndsItsGoroutineFailsTheJob` and `TestASendThatPanicsFailsItsStepAndNotItsProcess` in the root package.

**Cost.** One more goroutine for each such call.
