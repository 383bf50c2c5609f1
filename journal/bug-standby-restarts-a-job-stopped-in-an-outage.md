# A standby finishes a job that Ctrl-C has stopped, if both the coordinator and the store were away

**How it showed.** A review of [the fix for stopped jobs](bug-standby-restarts-a-stopped-job.md) froze the coordinator, had the store refuse writes for 20 s, and
interrupted the command. The standby took the job over once the store was back, and committed it. With an outage of 6 s the job stayed stopped.

**Cause.** Only the coordinator in charge, or an entry in the log, can tell a standby that its job has ended. The command gives up on both after 13 s.

**Open.** No fix was tried. A standby that has set out listens to nobody until the store has taken its entry, and Ctrl-C must not wait for the store without end.
So the command would need a channel of its own to each standby. The output is exact all the same. To stop such a job, interrupt its standbys too.
