# A test of the collectives failed on a busy machine, because one of its faults had not been injected.

**How it showed.** Once, at a load of over 250, our own test `TestEveryCollectiveSurvivesFaults` said that only 13 of 14 faults were injected.

**Cause.** The lab injects a fault after it has read the event that triggers it, and the job does not wait. The test has a fault in its last round, which can be over in 0.24 s. At a load of about 100,
an injection took 1 ms as a rule, and up to 114 ms. We take that race for the cause, but did not see the failure again in 50 runs.

**Fix.** The test's program does not commit until the test has seen all of its faults in the events, or half a minute has passed. The faults, their times and the count that is demanded are as they were.

**Test.** The same test.

**Cost.** None.

**The cause, shown later.** We built a lab that injects every fault 1.5 s late. Without the wait, the test then failed in the same way, with 11 of 14 faults. With it, all six of its jobs passed.
A test of a program that fails now also prints the lab's messages, which would name any other reason.

**What is left.** A join cannot be made to wait in this way. With faults 0.5 s late, 6 of the 17 scenarios that we tried ended too soon: those that kill workers in a job's last or only round, and `max-rows-*`.
Such a run fails by saying how many faults were injected, and never passes wrongly. We have not seen that with the real lab, even with seven jobs on one core.
