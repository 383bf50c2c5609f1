# A signal could reach a stranger's process

The lab, a worker and the fault tests signalled processes by numbers that they had listed earlier, and that could be another process's by then.

**Found by** our own `an-orphan-exits`, whose command [once died as it woke](stopped-command-stalls-a-normal-users-job.md#a-stopped-command-that-died-as-it-woke).

**Cause.** We read every place that sends a signal. The lab's own children were safe, since it signals none after reaping it. Their descendants were listed and then signalled, and so were a step's.
The widest window was in the tests: `kill` listed a command's processes, killed the command, which takes them with it, and only then sent each a SIGKILL. Threads take their numbers from the same 32,768, a signal to a thread's number
goes to its process, and a command that wakes starts threads. That fits the one failure, but is an inference: it did not recur.

**Fix.** `proc.Tree.Descendants` opens a pidfd for each process, and only then checks that its parent is one of ours. The lab, the worker and the fault tests signal through those. The lab kills its group at most once, before it reaps the supervisor.

**Test.** `TestAStrangerWithADescendantsNumberIsNotSignalled` in `internal/proc`, which kills the stranger if the parent is not checked.

**Cost.** One more read of `/proc` for each descendant. A join's worker has none.

**What is left.** Python's process groups are still killed by number just after their leader is reaped. A stranger would have to get that number and become a group's leader within those few instructions.
