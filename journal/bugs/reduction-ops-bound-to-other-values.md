# Ops that were bound to other values passed for the same

Python ranks that reduced by closures of one function, bound to the same columns in different orders, committed a result that was neither op's.

**Found by** an independent review of users' programs.

**Cause.** Ranks [compare an op's code](reductions-in-another-order.md), and not the values that it is bound to, since one may rightly be a rank's own, such as the name of its log.

**Fix.** Each value of a reduction also carries a hash of the plain values that its op is bound to. A rank counts, for each other rank, the hashes of the calls in which they differ. If the two have used the
same ones, only in another order, the job fails.

| Option | Why not |
|---|---|
| Fail whenever the bound values differ | Stops right programs whose op holds something of the rank's own |
| Try each rank's op on the same values | Calls an op more often than the program does, and fails one that draws random numbers, as a sample's does |

**What is left.** Ranks whose values simply differ, and are not the same in another order, look like right ones. A right program whose ranks pass a value round, and bind their op to it with no effect on the result, now fails.

**Cost.** 17 bytes with each value, and a look at the op's closure in each call.

**Tests.** `test_a_mistake_fails_the_job_at_once`, `test_an_op_may_be_bound_to_values_that_are_its_rank_s_own`.
