# Other outages are still taken for a round that is too long

A job fails after four lifetimes, long before its timeout, if its workers cannot reach the store or one rank's keep dying.

**Found by** an independent test of [the fix for outages](outage-is-taken-for-a-round-that-is-too-long.md). 08eb69c1 has it too.

**Cause.** Only a worker with no rendezvous, or with no routes and no data, is excused.

**Fix.** The coordinator notes when each rank last could not work, because its requests to the store failed or got nothing, or its worker had died young.
Only a life with no such fault fails the job as too long. Otherwise it ends at its timeout. A fault counts if it was the rank's own, or left fewer sound ranks than the round needs.

Workers that have never reached the store must still end the job in a minute. That was counted for each worker, and with shorter lives only this bug had ended such a job. It is now counted for each rank.

**Tries that failed.** At first we went by the heartbeat's `Failure` alone. The deaths then held, and the job without a store still failed after 32 s: where packets are dropped, a life of 6 s is over before a request has failed for long enough to be told of.
So a heartbeat now also says that calls have waited 2 s without a byte or an answer.
We also kept such a life from shrinking the round, by measuring how much of it outages had taken. The fault run `the-sample-outlasts-its-workers` then failed: a store may be silent only for what this plan asks of it, and another plan is the cure.
To shrink in vain costs only time, so that half of the rule was deleted.

**Cost.** A round that cannot fit, in a job that also has a fault in every life, fails at `--round-timeout` and not after four lives. An outage still shrinks the round up to three times, and each time the timeout begins anew.

**Tests.** `TestOnlyALifeWithoutAFaultFailsARoundAsTooLong` and `TestShortLivedWorkersThatNeverReachTheStoreEndTheJobInAMinuteToo` in `internal/coordinator`,
and `TestSilenceIsToldOfBeforeACallFailsUnlessOthersAreAnswered` in `store`.
