# A submitter's death left a launcher's jobs in the queue

After SIGHUP or SIGKILL of `lockstep`, the example `sbatch-worker.sh` cancelled none of its jobs.

**Found by.** An independent test of the launchers, with stand-ins for Slurm's commands.

**Cause.** The script got its SIGTERM, but dash first printed "Terminated" to the dead submitter's pipe, and died of SIGPIPE before its trap.

**Fix.** The script ignores SIGPIPE. Of 16 queued jobs none then stayed, where all had.

**Open.** [Behind `timeout` no signal arrives at all](launcher-behind-timeout-hangs-the-command.md). Taking SIGHUP for a request to stop was rejected: a standby is meant to finish the job of a submitter that loses its session.

**Test.** That test's script was run by hand. `test_the_example_for_sbatch_leaves_the_queue` kills the submitter too, but needs `make slurm`, which was not run.
