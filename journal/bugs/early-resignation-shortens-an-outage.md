# A job that had lost all of its workers gave up sooner than it used to if no new one could reach a coordinator

**How it showed.** An independent review killed the only worker of a job under a quota of three, and then refused new connections to all of the coordinators' addresses.
In the first round, the job failed after 123 s of an outage of 140 s. In the second, it failed after 173 s of an outage of 188 s. At b816a44 it succeeded in both. So it did in the first round with room in the quota and an outage of 170 s, where ce8a612 failed after 156 s.

**Cause.** There were two. A coordinator that has lost all of its workers [resigns after six launches](six-launches-at-the-quota-end-after-a-minute.md) if the next has had to wait for the quota,
which took 63 s where it had taken 95. And before the first save its successor had neither a save nor a survivor to show that the roster had been full, so it allowed only [the first roster's minute](takeover_before_roster.md).

**Fix.** Of the second cause only. A successor also takes the roster to have been full if every rank is known to have had a worker in this run, as the log or the command shows.
It then makes ten launches and waits for the quota, as it does after a save.

**Test.** `TestASuccessorBeforeTheFirstSaveKnowsThatTheRosterWasFull` in internal/coordinator. `TestATakeoverDoesNotLengthenTheWaitForTheFirstRoster` holds the other side.

**Cost.** Such a successor that no worker can reach fails the job after 100 s and ten launches a rank, not after a minute and four or five.

**Open.** `TestGapAnEarlyResignationShortensTheOutageThatAJobOutlasts` shows the first cause. Near its quota, such a job outlasts an outage of about 170 s, and of about 195 s if the quota has room. It can be resumed.
To resign no sooner than after 95 s would close the gap, but a job whose `--round-timeout` is about that long would then fail where its next coordinator now finishes it. That was not built.

**Closed.** Launches are [no longer counted](../giving-up.md), so the successor goes on until `--round-timeout`. The test is now `TestAResignationDoesNotShortenTheOutageThatAJobOutlasts`.
