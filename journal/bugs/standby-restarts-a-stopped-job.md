# A standby ran and committed a job that Ctrl-C had stopped

**How it showed.** An independent review interrupted a job while the store refused writes for 1.5 s.

**Cause.** The report in the store was the only sign that the job had ended, and it is given one second. A job that `--max-cost` stopped, or that failed, went
the same way. And if Ctrl-C came while the coordinator was dead or frozen, nobody wrote a report at all.

**Fix.** A standby keeps its last connections to the leader open, and a coordinator whose job ends without success says so on them. That needs nothing of the
store. A standby that cannot reach the store for the report no longer takes it to be absent. If no coordinator in charge has answered an interrupt, the command
starts one more, which takes the job over only to stop it. That fences a standby which has set out already, and one that takes over later inherits the order.

**Test.** `TestAStandbyLeavesAStoppedJobAloneThoughTheStoreTookNoReport`, `TestAnInterruptThatNoCoordinatorHeardIsLoggedForTheStandbys` and
`TestACoordinatorThatIsToStopTheJobLaunchesNobody`.

**Cost.** A standby now shows a coordinator's certificate when it connects. With standbys, Ctrl-C may take 10 s longer if the coordinator does not answer.

**Review.** If the coordinator did not answer and the store took no entry in those 10 s either, [the standby still finished the job](standby-restarts-a-job-stopped-in-an-outage.md), which is fixed.
