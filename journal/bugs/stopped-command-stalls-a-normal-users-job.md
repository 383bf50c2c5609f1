# For a user with many labs, a job stood still within two rounds of its command being stopped

**How it showed.** We ran `make test` as a normal user, and `coordinator-wakes-after-the-clean-up-on-s3` timed out. It stops the command, and waits for the job to finish without it. With the user's allowance for pipes used up on purpose, both such scenarios stood still.

**Cause.** The lab's supervisor wrote every event straight into a pipe to the command. Once a user's pipes take too much memory, Linux gives a new one 8 KiB and not 64, and each lab's forwarder holds 32 MiB of them. That pipe filled, then the coordinator's own, and the coordinator waited. Root has no such limit.

**First fix.** The supervisor kept up to 256 notices in a queue of its own. A command that stayed stopped for longer still held the job up, on every platform. With the allowance used up, the two scenarios then passed three times of three.

**Tries that failed.** The queue first held 4,096. An independent tester read `--events` at 100 lines a second and pressed Ctrl-C. That took 35 s, the last events were lost, and the command counted hundreds of saved rounds too few. With so slow a reader it counted about 15 too few even without a queue, which was [another bug](status-falls-after-ctrl-c.md), and the queue added to that.

**Not chosen.** A socket in place of the pipe has no such limit, but a program could then not open `/dev/stdout` before it calls `lockstep.Main`.

## The spool

`internal/backlog` replaces that queue. It stands wherever a job writes to its command: the lab's notices, what its processes print, and the events of a coordinator and of a launcher's worker.
A write waits until the reader has taken one, as with a pipe, but not for a reader that has taken nothing for half a second. The backlog goes to memory, and after 1 MiB to a file with no name.
If `--events` is no regular file, the command spools that too and never waits, so a slow reader no longer delays what the command hears.

**Why it waits at all.** A plain queue was rejected on paper. A process that is killed would lose its last events, which the check of the promises needs. And a step that prints faster than a terminal shows would fill the disk.

**Cost.** A copy and a hand-over between goroutines for each line. A process that is killed while its command is stopped loses its backlog. A command waits at its end for the reader of `--events`:
after an interrupt for 10 s, and it then says how many lines were left. With 1 GiB spooled, or no room in `TMPDIR`, the job waits as before.

**What still needs the command.** It replaces a lost coordinator, runs a launcher's commands, and reads what those print. That is its work, so it is in the manual and not among the bugs.

**Tests.** `test_a_job_finishes_while_its_command_is_stopped`, `test_a_job_finishes_before_its_events_are_read`, and those of `internal/backlog`.

## A stopped command that died as it woke

`an-orphan-exits` failed once at 7270dfcf, in a full run of the tests. The job had written its ten log entries while the command was stopped. The command then died of a signal, 30 s later
and so about when it was woken. The test does not record which signal. 21 more runs, of which 20 were side by side, did not show it again.

**The cause is not known.** One guess is a signal for a process that had ended: the machine has 32,768 ids for processes and threads, the fault runs use them up
quickly, and both the lab and the tests signal by id. The next step is to have `trial.Run` name the signal.
