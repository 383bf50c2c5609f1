# A fault test took two processes' events to come in order

`workers-wake-to-find-themselves-replaced` failed once on a busy machine, though its job was exact.

**Found by** our own CI, at a load of about 130.

**Cause.** The script waited for the coordinator's `admitted`, and then for a worker's `fencing`. They come through different pipes. In that run all seven `fencing`s were in the file before the `admitted`, which had happened 3 to 6 ms earlier. So the script woke the first worker a fault too late, and waited for a third fault. [The spool](stopped-command-stalls-a-normal-users-job.md) adds a step to each pipe, which may have made this likelier.

**Fix.** The script waits for both in either order. Its faults, the moment of the waking and its checks are as they were.

**Cost.** None.

**Test.** That scenario.
