# A round that tells lost match flags was never made smaller

A round that sent keys again for lost match flags had all of them, however long that took, and they grew while any bucket lacked some.

**Found by.** A review of the code. It was not seen in a job.

**Cause.** The schedule had one list of buckets that lack keys and one of morsels, so it could not note that a part had been told.

**Fix.** It keeps gaps, each of some buckets and some morsels. A telling closes just what it has told. By [one rule](../smaller-before-again.md), one that was too long has half of each rank's morsels, then an eighth, and so on. A morsel is not cut.

**Cost.** A few more ranges in the planner's state after a fault.

**Test.** `TestAReflaggingThatIsTooLongGetsFewerMorselsAndNoneThatAllBucketsHaveHeard`. `TestPassesThatAreMadeSmallerStillReachEveryBucketOnce` draws such rounds among other faults.
