# Other outages are still taken for a round that is too long

A job fails after four lifetimes, long before its timeout, if its workers cannot reach the store or one rank's keep dying.

**Found by** an independent test of [the fix for outages](outage-is-taken-for-a-round-that-is-too-long.md). 08eb69c1 has it too.

**Cause.** Only a worker with no rendezvous, or with no routes and no data, is excused.

**Fix.** The coordinator keeps each rank's last outage: a time in which its requests to the store failed or got nothing, or in which its workers died young one after another.
A life of which outages took a third says nothing of the round. They count if they were the rank's own, or left fewer sound ranks than the round needs, so a join still shrinks its rounds beside one rank that keeps dying.
And only a life with no such fault at all fails the job. Otherwise it ends at its timeout.

Workers that have never reached the store must still end the job in a minute. That was counted for each worker, and with shorter lives only this bug had ended such a job. It is now counted for each rank.

**Tries that failed.** At first we went by the heartbeat's `Failure` alone. The deaths then held, and the job without a store still failed after 32 s: where packets are dropped, a life of 6 s is over before a request has failed for long enough to be told of.
So a heartbeat now also says that calls have waited 2 s without a byte or an answer.
That version also joined any two faults into one outage if they were under a third of a life apart. On reading it again, a refusal every few minutes would then have excused a round that really is too long. Now only deaths are joined so, since they lose the work between them.

**Cost.** A round that cannot fit, in a job that also has a fault in every life, fails at `--round-timeout` and not after four lives.

**Tests.** `TestOnlyLivesInWhichTheRoundCouldRunShowThatItIsTooLong`, `TestASilentStoreExcusesALifeOnlyIfThatLasts` and `TestShortLivedWorkersThatNeverReachTheStoreEndTheJobInAMinuteToo` in `internal/coordinator`,
and `TestSilenceIsToldOfBeforeACallFailsUnlessOthersAreAnswered` in `store`.
