# A plan that panicked could fail its job for having called runtime.Goexit

**How it showed.** A `Plan` had an index out of range. Below its stack, the command now and then said that the program had ended its goroutine with `runtime.Goexit`. Who found it was not recorded.

**Cause.** [A goroutine that ends without a result](step-that-calls-goexit-hangs.md) is noticed by a deferred function, and a panic runs that too. The coordinator could then fail the job in the moment before its process ended. Otherwise another coordinator takes over, and plans again.

**Fix.** The deferred function passes a panic on, and reports nothing.

**Test.** `TestAPanicIsNotTakenForAnEndedGoroutine`.

**Cost.** None.

**Review.** A panic in the first `Plan` ends the first coordinator before it has said anything, and the command then said that the executable must give its program to `lockstep.Main`.
A panic's status, 2, is also that of many programs that do not know their arguments, so for that status the sentence now names the panic first. The test is `TestAFirstPlanThatPanicsIsNotTakenForAMissingProgram`.
