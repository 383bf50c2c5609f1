# The command exits with 1 if only its machine loses the store, while a standby finishes the job

**How it showed.** An independent review made the store silent for the command and its coordinators alone. The standby took over and committed. With `--round-timeout 100s` the command
failed after 103 s, and after 70 s if its coordinator had been killed. Its report said that the job had failed.

**Cause.** The command learns of a job only from its own coordinators and from the store. A standby tells it nothing.

**First.** The command only [said that it cannot tell](../giving-up.md#a-command-that-cannot-tell). To wait without end would hang every job whose store is really gone.

**Fix.** A standby already called the command's addresses to hear of a stop. The command now calls its standbys in the same way. While one leads the job, the command does not give up for its own coordinators'
lack of the store. A standby that has finished stays for 2 s and gives its report to whoever calls. The command uses that only if the store still does not answer.

**Cost.** The command dials each standby twice a second, and a standby that has finished the job ends 2 s later. A command that reaches neither still says that it cannot tell.

**Tests.** `TestACommandWithoutItsStoreWaitsForAStandbyOnlyWhileThatLeads` and `TestACommandHearsThatItsStandbyLeadsAndHasSucceeded`.
