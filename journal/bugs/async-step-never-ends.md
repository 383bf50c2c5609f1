# A Python step that was a coroutine or a generator saved empty rounds without end

**How it showed.** An independent review wrote `async def step`.

**Cause.** Calling it runs nothing, and returns an object that counts as true, which asks for another round.

**Fix.** A step that returns something awaitable, or a generator, is refused.

**Test.** `test_a_step_that_a_call_does_not_run_is_refused`.

**Cost.** None.
