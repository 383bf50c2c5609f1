# A second Ctrl-C let a standby finish the job that the first had stopped

**How it showed.** An independent review froze the coordinator, and interrupted the command twice, a second apart. The standby took the job over and committed it.

**Cause.** The command waits 3 s for its coordinator before it starts [another to stop the job](standby-restarts-a-stopped-job.md). The second signal killed it before that, which to a standby is a lost machine.

**Fix.** A command with `--standbys` ignores further signals for the 13 s that stopping the job may take, and says so. Starting the other coordinator sooner would not do, since it dies with the command.

**Test.** `TestASecondCtrlCDoesNotLeaveTheJobToAStandby` in test/cli.

**Cost.** With standbys, a second Ctrl-C ends the command only after those 13 s. SIGKILL ends it at once, and leaves the job to them.

**Review.** Python answered a second Ctrl-C with SIGKILL, so there the standby still finished the job. It now passes the signal on, and kills the command only after 15 s or a third:
`test_a_second_ctrl_c_does_not_kill_a_command_that_has_standbys_to_tell`. And a command with standbys could say that it was stopping the job when it merely ended, which Python would give as the reason of a failure:
`TestACommandWithStandbysThatEndsByItselfDoesNotSayThatItStopsTheJob`.
