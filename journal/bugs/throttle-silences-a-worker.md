# The lab's throttle could silence a worker

On a busy machine the lab could pause a throttled worker again before it had run at all, so that it was replaced as frozen.

**Found by** our own fault run `a-straggler-short-of-cpu`, once, at a load of over 300: the throttled worker was evicted because "it stopped running".

**Cause.** Inferred from the code, since events do not show pauses. At 0.01 cores, a lab that is 30 ms late lets a worker run up a debt of 3 s. That is paid in pauses of 0.5 s, with about a millisecond between them.
A worker that must wait longer than that for a core sends no heartbeat until all is paid. A real quota gives CPU time in every period.

**Fix.** After a pause, a worker is not paused again until it has used half of the CPU time that the pause earned. Its mean share is as before.

**Cost.** A large debt takes twice as long to pay.

**Test.** `TestAProcessInDebtRunsBetweenItsPausesOnABusyMachineAndKeepsItsLimit`, on a model of such a machine.
