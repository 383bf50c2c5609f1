# A replacement that began at a milestone forgot which sends had been abandoned before it

**How it showed.** An independent review had a rank pass a milestone without another's batch, and then replaced both workers. The round was saved where `Abandon` promises that it is redone.

**Cause.** A milestone had the streams' totals, but neither `Abandoned` nor `Abandoners`.

**Fix.** It has both, and `Resume` restores them.

**Test.** `TestAReplacementAtAMilestoneKnowsWhoHadAbandonedSends`.

**Cost.** Two more fields in a heartbeat. The protocol's version is 7.
