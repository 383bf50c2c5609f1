# Any scheduler, by a command

**Problem.** A second machine took Lambda, or a lab host with root on each. Most labs have Slurm, and neither.

## Who runs the command

| Option | Outcome |
|---|---|
| A client for each scheduler | There are too many, and each site has flags of its own. Not built |
| One `srun -n N` for all workers | It cannot replace one of them. Not built |
| The coordinator runs a command for each | A coordinator may be killed at any time, and its workers would die with it or have no owner. Not built |
| **The submitter does, and answers the coordinator as a lab host would, on loopback** | Chosen. Launching, repeating and replacing are the code that Lambda gets |

**The ticket** is in the environment and on the standard input: `sbatch` passes on only the one, and `ssh` only the other. Arguments show in `ps` and `squeue`. A file would need a shared disk and a remover.

**Ending.** Linux's death signal reaches only the shell, and not the `srun` below it. So each command's process group has a guard, a shell that waits for the end of a pipe from the submitter,
and then sends SIGTERM, and SIGKILL 5 s later. That one rule serves the job's end, an evicted worker that is frozen, and a submitter that is killed. `srun` then leaves the queue.
A job of `sbatch` stays in it, and ends itself 30 s after it starts, having found no coordinator.

## A queue is not a quota

We guessed that the coordinator needed no change. A command that has said nothing counts as queued, and the coordinator is told that the quota is used up, so it waits and repeats nothing.
Since a command may also be stuck, another starts beside it after 30 s, and then after twice as long each time. Two other rules for Lambda proved wrong here:

| Rule | What it did | Now |
|---|---|---|
| A job that has too few workers gives them back, lest two jobs block each other | With one start every 12 s, a program of 4 ranks had not gathered them after 100 s: each was dismissed before the next came | It keeps them, and took 48 s. Two jobs that block each other end at `--round-timeout` |
| New workers read an output of over 64 MiB back | With `--begin=now+75`, the coordinator waited 30 s for them in vain. 4 workers took 24 submissions and 124 s | It reads up to 4 GiB itself: 12 submissions and 93 s |

Exit status 2, a panic, counts as a crash, and three in a row fail the job. Any other may be the scheduler's.

## What was run

Slurm 22.05 from Debian, as one node of 8 cores on loopback, without cgroups or munge. `make slurm` has an ordinary user's join with a killed worker, a frozen one and a killed coordinator,
and the three examples, which ran with Snakemake 9.27 and Nextflow 24.10.0. Nothing ran on several nodes, over `ssh`, or under another scheduler.

These were run once each, and `verify` passed: six workers cancelled in 202 rounds; a lifetime of 9 s; 8 workers on 4 places; and, in one allocation, a killed step, a killed submitter and a resume.
The checker of promises read the first two, with `--lossy`, and found none broken.

Seconds for a whole call from Python with 4 workers, run in turn. The 32 cores had a load of about 160 from other work, which hides any difference.

| Workers are started by | 100,000 x 1,000 rows | 30M x 10M rows |
|---|---|---|
| The lab, without namespaces | 0.22, 0.33, 0.27 | 3.1, 4.9, 12.4 |
| `--launcher env` | 0.20, 0.31, 0.28 | 8.9, 5.0, 8.2 |
| `--launcher 'srun -n1 -c2'`, with an empty queue | 0.25, 0.23, 0.22 | 5.4, 5.4, 4.3 |

## An independent review

| Found | Now |
|---|---|
| Slurm killed a worker for its memory 25 times in 40 s, until the round timed out with no word of memory | A command that fails after a line about memory counts as a crash, and the reason quotes the line. Counting every SIGKILL would let three pre-emptions fail a job. A kill that nobody explains is still retried until the timeout. Only Slurm's own poller was run, and not a cgroup's killer or another scheduler |
| A command that submits and ends, as plain `sbatch` does, was run 16 times in 40 s for 4 workers | A ticket counts as queued until its worker comes or its command fails |
| `sbatch` leaves its workers queued | Only the user's command knows how to cancel. `examples/schedulers/sbatch-worker.sh` does |
| A worker that could not reach the coordinator was reported as a used-up quota | Its reason is printed, with `--advertise`, and the job's reason names both causes |

Sixteen joins of 150 rounds, four of them under Slurm, each took up to 14 signals: workers were killed, terminated or frozen, and the coordinator, the rendezvous and the submitter killed.
All passed `verify` and the checker of promises, which had `--lossy` under Slurm and where the submitter was killed. No process was left, and no argument or file of the job's had a ticket or a secret.
