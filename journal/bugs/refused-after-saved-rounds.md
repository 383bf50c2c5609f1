# A job that had saved rounds could end as refused

**How it showed.** An independent review replaced the coordinator of a job with `--require-direct`, and then a worker, whose replacement came behind a symmetric NAT. The status was 2, with two rounds saved.

**Cause.** A job counted as under way only once its present coordinator had saved a round, and a refusal by a worker or by the program's `Plan` was passed on as it was.

**Fix.** Whether a job is under way is read from the log, so a worker that can have no direct link is replaced, as it is without a takeover. Both ends of such a pair may be. `Machine.Fail` makes a failure of every refusal once a round has been saved. A job that is refused after it has claimed its location fails too, if it cannot store the report that gives the location back.

**Test.** `TestAReplacementThatCannotJoinTheMeshCostsOnlyItselfAfterATakeover` in internal/coordinator; `TestAJobThatHasSavedARoundIsNotRefused` and `TestAJobThatIsRefusedAfterItsClaimLeavesTheEarlierOneAsItWas` at the root.

**Cost.** A job that is refused after its claim reads the earlier job's log.
