# A test of the collectives failed on a busy machine, because one of its faults had not been injected.

**How it showed.** Once, at a load of over 250, our own test `TestEveryCollectiveSurvivesFaults` said that only 13 of 14 faults were injected.

**Cause.** The lab injects a fault after it has read the event that triggers it, and the job does not wait. The test has a fault in its last round, which can be over in 0.24 s. At a load of about 100,
an injection took 1 ms as a rule, and up to 114 ms. We take that race for the cause, but did not see the failure again in 50 runs.

**Fix.** The test's program does not commit until the test has seen all of its faults in the events, or half a minute has passed. The faults, their times and the count that is demanded are as they were.

**Test.** The same test.

**Cost.** None.
