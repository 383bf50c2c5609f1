# After a caught alarm, each Python collective gave the answer of the one before

**How it showed.** An independent review guarded a collective with an alarm and went on. The sum of four zeros was committed as 4,000.

**Cause.** The interrupted call's answer stayed on the socket.

**Fix.** A call is marked as unfinished before it begins, and the mark is cleared only after it. While it stands, every other call raises, and so does the end of the step, with the interrupting exception as its cause. If a message was half written, the process exits, and its worker is replaced.

**Test.** `test_a_call_that_is_interrupted_fails_the_job_even_if_the_step_goes_on`.

**Cost.** None.
