# A job near its quota failed if a replacement could not reach the coordinator for a minute

**How it showed.** An independent review killed one of two workers under a quota of four, and dropped new connections to the coordinator for 75 s. The job failed with `no worker came ... in 6 launches`, and could be resumed. At 20f2e1c it was exact.

**Cause.** Two fixes [to the launches](storm-outlasts-the-round-timeout.md) together. Launches were 10 s apart, and a rank that had had to wait for the quota still got only six. Those ended after about 63 s, where they had taken 95.

**Fix.** Giving up is one of two things. To resign early costs a takeover and [the launches that were left](early-resignation-shortens-an-outage.md), and to resign late can cost the job. To fail early costs the job, and to fail late only time.
So the limit of six holds only for a coordinator that would resign. Two waits of 10 s are never shorter than one of 20, whenever the quota is full, so no coordinator fails its job sooner than it did at 20f2e1c.

The times in the table follow from the rules. The review's job, which is the second row, was also run at 20f2e1c, at ce8a612 and now.

| No worker comes, and | b816a44 and 20f2e1c | ce8a612 | Now |
|---|---|---|---|
| The quota has room, as in a storm of deaths before the hello | Fails or resigns after 6 launches, 95 s | After 10, 95 s | The same as ce8a612 |
| The quota is full now and then, and another worker is connected | Fails after 6, 95 s or more | After 6, from 55 s | After 10, 95 s or more |
| The same, under a successor that has had no worker | Fails after 6, 95 s or more | After 6, from 55 s | After 10, 95 s or more |
| The same, and all workers are lost | Resigns after 6, 95 s or more | After 6, from 55 s | The same as ce8a612. Its successor launches anew |
| Each worker holds the last place for 30 s, and all are lost | Resigns after 6 | The same | The same |
| Each does so, and another is connected or none has been | Fails after 6 | The same | After 10 |
| The first roster is not full | Fails or resigns after a minute | The same | The same |

**Test.** `TestAWaitForTheQuotaDoesNotFailAJobSooner`, `TestACoordinatorThatLostAllResignsEarlyOnlyAfterAWaitForTheQuota` and `TestWorkersThatEachHoldTheQuotaAndNeverComeEndTheJobOrItsCoordinator` in internal/coordinator.

**Cost.** A job at its quota that no new worker can ever reach fails four launches later, which is two minutes. If its `--round-timeout` comes first, the message names the quota and not the coordinator's address.

**Tries that failed.** Keeping the limit of six for every coordinator with no workers made the review's job exact. But a successor that has had none does not resign, so it still failed its job after a minute.
