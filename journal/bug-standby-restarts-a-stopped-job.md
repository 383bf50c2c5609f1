# A standby ran and committed a job that Ctrl-C had stopped

**How it showed.** An independent review interrupted a job while the store refused writes for 1.5 s.

**Cause.** The report in the store was the only sign that the job had ended, and it is given one second. A job that `--max-cost` stopped, or that failed, went
the same way.

**Fix.** A standby keeps its last connections to the leader open, and a coordinator whose job ends without success says so on them. That needs nothing of the
store. A standby that cannot reach the store for the report no longer takes it to be absent.

**Test.** `TestAStandbyLeavesAStoppedJobAloneThoughTheStoreTookNoReport`.

**Cost.** A standby now shows a coordinator's certificate when it connects.

**What is left.** Only a coordinator that is in charge can stop a job. If Ctrl-C comes while it is dead or frozen, the standby sees a lost submitter, and
finishes the job.
