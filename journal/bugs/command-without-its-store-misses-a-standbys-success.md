# The command exits with 1 if only its machine loses the store, while a standby finishes the job

**How it showed.** An independent review made the store silent for the command and its coordinators alone. The standby took over and committed. With `--round-timeout 100s` the command
failed after 103 s, and after 70 s if its coordinator had been killed. Its report said that the job had failed.

**Cause.** The command learns of a job only from its own coordinators and from the store. A standby tells it nothing.

**Open.** The standby would have to report to the command, which takes a new protocol, and that was not tried. To wait without end would hang every job whose store is really gone.
Nothing is lost: `lockstep status` on a machine that has the store says that the job has succeeded.

**Test.** `command-loses-the-store-while-a-standby-finishes.py` in `test/known`, which is expected to fail.

**Since then.** The status is still 1, but the command [says that it cannot tell](../giving-up.md#a-command-that-cannot-tell) whether the job has succeeded, and the script requires that.
