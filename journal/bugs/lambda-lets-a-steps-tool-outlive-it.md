# Where a subreaper is forbidden, a step's tool outlived it

Where `prctl(PR_SET_CHILD_SUBREAPER)` is refused, as it is reported to be on Lambda, a process that left a Python step's group ran on into later steps.

**Found by** an independent review of users' programs, with a seccomp filter in place of Lambda. Tools that were started under `timeout` wrote into later rounds' files, and the job ended with status 0.

**Cause.** The steps' parent ignored the refusal, and looked for such processes only among the orphans that it had adopted. A kernel that does not list children in `/proc` had the same effect.

**Fix.** There a step sets `RLIMIT_LOCKS`, which Linux does not enforce, to a number that only its worker has. After each step, and when a new Python starts, every process with that limit is killed.

| Other marks | Why not |
|---|---|
| The session | `setsid` leaves it |
| A variable | `env -i` drops it, and `/proc` does not show it for a fork |
| An open descriptor | `subprocess` closes it |

Where orphans can be adopted, that stays: it also collects their zombies, and needs no search of all processes.

**What is left.** This has not run on Lambda itself. A platform that refuses this limit as well still has only the process group killed.

**Cost.** On such platforms, one system call for each process of the machine, after each step.

**Test.** `test_no_process_outlives_its_step_where_a_subreaper_is_forbidden`.
