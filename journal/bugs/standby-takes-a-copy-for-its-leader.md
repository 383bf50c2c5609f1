# A standby takes a copy of its job on the same port for its leader

A standby did not take over while a copy of its job ran on its dead leader's port.

**Found by.** An independent test of the log's chain and of standbys. 08eb69c1 has it too.

**Cause.** It compares only the job, which a copy shares.

**Open.** No fix has been tried yet. It could compare the takeover's nonce.

**Test.** [Its script](../../test/known/testdata/slow/standby-takes-a-copy-for-its-leader.py) is expected to fail. `make known` runs it.
