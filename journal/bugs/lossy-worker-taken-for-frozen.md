# A worker that lost a fifth of its packets was now and then replaced as one that had "stopped running".

**How it showed.** Once [a straggler was given more time](clean-run-replaces-a-healthy-worker.md), our own test `a-straggler-on-a-lossy-link` failed in 2 runs of 25: the right worker went, for the wrong reason.

**Cause.** The kernel doubles its wait after each loss, and keeps the long wait until a packet gets through at the first try. So two or three losses of one heartbeat made a silence of over 3 s.
The worker's kernel still acknowledged the coordinator's messages, which is what a frozen worker looks like.

**Fix.** Both ends of a control connection ask for linear timeouts (`TCP_THIN_LINEAR_TIMEOUTS`), and for CUBIC, since under BBR the kernel ignores that request.
With 30% loss, the failure detector evicted the worker in 8 of 20 jobs without either, and in 13 of 22 without CUBIC. With both it did so in none of 12. The machine's load differed between these runs.

**Test.** `TestALostHeartbeatIsResentWithoutBackingOff` in `internal/worker`.

**Review.** Where BBR is the default, the kernel refuses CUBIC to a process without privileges, so the fix did nothing for one. It then asks for Reno, which anybody may have:
`TestAProcessWithoutPrivilegesResendsSteadilyToo` in `internal/proto/control`. A kernel that refuses these options altogether backs off as before.

**Cost.** A few more packets to an end that has gone.

**Tries that failed.** Linear timeouts alone. Capping the wait at a second helped less: silences of over 2.5 s remained.
