# For a user with many labs, a job stood still within two rounds of its command being stopped

**How it showed.** We ran `make test` as a normal user, and `coordinator-wakes-after-the-clean-up-on-s3` timed out. It stops the command, and waits for the job to finish without it. With the user's allowance for pipes used up on purpose, both such scenarios stood still.

**Cause.** The lab's supervisor wrote every event straight into a pipe to the command. Once a user's pipes take too much memory, Linux gives a new one 8 KiB and not 64, and each lab's forwarder holds 32 MiB of them. That pipe filled, then the coordinator's own, and the coordinator waited. Root has no such limit.

**Fix.** The supervisor keeps up to 256 notices in a queue of its own. A command that stays stopped for longer than that still holds the job up, until it goes on.

**Test.** `TestNoticesWaitInOrderForACallerThatIsStopped`. With the allowance used up, the two scenarios then passed three times of three.

**Cost.** One more copy of each event. Those in the queue are lost if the supervisor is killed.

**Tries that failed.** The queue first held 4,096. An independent tester read `--events` at 100 lines a second and pressed Ctrl-C. That took 35 s, the last events were lost, and the command counted hundreds of saved rounds too few. With so slow a reader it counted about 15 too few even without a queue, which is [a known issue](status-falls-after-ctrl-c.md), and the queue adds to that.

**Not chosen.** A socket in place of the pipe has no such limit, but a program could then not open `/dev/stdout` before it calls `lockstep.Main`.

**Test of what is left.** [stopped-command-holds-its-job-up.py](../../test/known/testdata/slow/stopped-command-holds-its-job-up.py) is expected to fail.

## A stopped command that died as it woke

`an-orphan-exits` failed once at 7270dfcf, in a full run of the tests. The job had written its ten log entries while the command was stopped. The command then died of a signal, 30 s later
and so about when it was woken. The test does not record which signal. 21 more runs, of which 20 were side by side, did not show it again.

**The cause is not known.** One guess is a signal for a process that had ended: the machine has 32,768 ids for processes and threads, the fault runs use them up
quickly, and both the lab and the tests signal by id. The next step is to have `trial.Run` name the signal.
