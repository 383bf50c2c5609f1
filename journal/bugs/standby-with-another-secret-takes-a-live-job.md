# A standby with another secret takes a live job

A standby whose secret was not the job's took the job from a healthy coordinator again and again, until the command gave up.

**Who found it.** An independent review of the operator's tools.

**Cause.** Any call to the leader that failed counted as silence, also a handshake in which the leader had shown its certificate.

**Fix.** The standby ends, and names `LOCKSTEP_SECRET`. A refused certificate alone would not do as the sign: another deployment's job may have got a dead leader's port, and the standby must then take over. So a takeover's entry has the public key of its secret, and the standby ends only if that is not its own either.

**Cost.** About 50 bytes in a takeover's entry.

**Tests.** `TestAStandbyWithAnotherSecretSaysSoAndLeavesALiveJobAlone` and `TestAStandbyTakesOverThoughAnotherDeploymentHasItsLeadersPort`.
