# A node's posted answer waited for its launcher to end

With `sbatch-worker.sh` and a `--round-timeout` of a minute, a Python job's command could not be repeated.

**Found by.** An independent test of the fixes to users' programs.

**Cause.** The answer was looked at only once the command had ended, and that script polls its queue every 30 s. No release had this.

**Fix.** An answer ends the command.

**Cost.** A silent command is still run once in vain, to learn that it is silent.

**Test.** `test_a_posted_answer_does_not_wait_for_its_command_to_end`.
