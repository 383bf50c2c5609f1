# A Python step is a process

## The problem

One Python ran all of a worker's steps, so globals and threads outlived a step, but not a worker. An independent review counted rounds in a global: the answer
was 12 if workers lived for 15 minutes and less if they lived for 8 s, both with status 0. It also had rank 1 return true while rank 0 returned false, and the job committed without rank 1's work.

For threads we had 640 lines that guessed whether one still mattered. They parsed its source, searched the globals for its queue, added a round to wait for it and rolled the job back if it was lost.
Four known issues were left, two of them silent losses. No rule closes those while a thread may outlive its step, so the contract changed.

## The process

A parent that never imports the program forks a process for each step. It adopts orphans, and kills all its children after each step, which also closes
[process-outlives-its-step](bugs/process-outlives-its-step.md). The step has a process group of its own, and the worker's death kills that group, so the parent is left to kill the rest.
If a step dies, the parent dies in the same way, so the worker's messages did not change.

Milliseconds from one step to the next, on one worker with a directory as its store. Each is the median of a run, and three runs of each kind took turns, on 32 cores that other work kept busy.

| The program | One process, as before | Forked | Its second round, which loads the libraries | Forked, with nothing loaded |
|---|---|---|---|---|
| imports nothing | 4 to 5 | 9 to 10 | 15 to 21 | 12 to 17 |
| imports NumPy | 4 to 5 | 10 to 14 | 260 to 276 | 273 to 365 |
| writes a row with pyarrow, which imports pandas | 9 to 10 | 30 to 37 | 1,384 to 1,809 | 1,085 to 2,128 |
| imports DuckDB too, and writes a frame | 8 to 13 | 38 to 40 | 2,151 to 2,501 | 1,207 to 2,262 |
| writes a Polars frame | 9 to 11 | 573 to 636 | 2,171 to 2,620 | 1,871 to 2,390 |

The last column is from an earlier set of runs, under more load. In that set the parent forked only when the round began, and pyarrow's row took 37 to 53 ms where one process took 9 to 17.
It now forks while the last round is being saved. The load differed too much to say what that gains.

## Which libraries the parent loads

| Option | Verdict |
|---|---|
| None | The last column above |
| All that the program imports | A library may draw a seed, open a file or start a thread when it is imported. NumPy's global generator does the first, so every round would draw the same numbers. Polars starts a thread. A thread can be detected, but a seed cannot, and the result would depend on the worker's age |
| Those that a search of the source finds, before the first step | It saves one import for each worker. But it misses what `r.write` makes pyarrow import, and what a program sets before its imports, such as `OMP_NUM_THREADS`. Not built |
| **NumPy, pandas, pyarrow and DuckDB, once a step has imported them** (widened [below](#an-independent-review)) | A job of one round loads nothing that it does not use. A worker imports them twice. NumPy is seeded again in each step. DuckDB is first tried in a fork: 1.1.3 and 1.4.1 start a thread for each core when imported, so each step imports those, and 2.0.1 starts none |

The parent imports each with the environment and the `sys.path` that the step had at that moment. A program whose settings for those imports differ from round to round gets the first that its worker saw.

A wrong guess: at first nothing was loaded if the step had changed its environment. Polars changes it when imported, so a round with Polars and `r.write` took 1.8 to 2.1 s.

The lab and the report add up the resident memory of a worker's processes, which would count the libraries twice. Proportional sizes are exact, but reading them walks the page tables, and the lab looks many times a second.
So the parent takes a name while a step runs, and is not counted under it. That misses the pages which the step has copied.

## What may be left when a step returns

| Option | Verdict |
|---|---|
| Exit as Python does | The review's prototype did, and committed 0 rows. Daemons are dropped without a word |
| Any thread fails the job | It fails for tqdm's monitor and for every executor that was not shut down |
| Wait a second, then fail | A job would pass or fail with the machine's load |
| **Fail if Python would wait for it, or if it can reach `r`** | The first is the thread's own flag. The garbage collector answers the second exactly, where the old code searched by hand |

- The collector is asked only if there is a daemon and something still holds `r`. The program's modules are taken out of `sys.modules` first, so that a global alone does not count beside a library's daemon.
- A fork has a copy of everything. It inherits a pipe that `exec` closes, so one `poll` finds it, also after a second fork.
- A pool with a task fails the job. Idle ones are shut down, but only after the threads have been listed: a daemon that is refused by a stopped pool ends, and would otherwise look as if it had finished.
- Every call that begins after the step has returned is marked in shared memory, so a write that races with the end is either kept or fails the job.

Finding and stopping pools uses private names of `threading` and `multiprocessing`. The tests passed on Python 3.11, 3.13 and 3.14, and tqdm and joblib were tried by hand.

The tests had missed a race that a job of many rounds, each leaving a pool, met in its eighth: Python's own exit hook wrote to the pipe of an executor that was just closing it, and raised.
Trying the hook again did not settle it: see below.

## An independent review

**The hook raised in a second way,** with a `TypeError`, and failed a test on a loaded machine. It wakes an executor without that executor's lock, so no list of exceptions would have been safe.
It is no longer called. Idle executors get their public `shutdown`, which takes the lock, and their threads are joined. A relative was a `multiprocessing.Pool` whose own thread was the last to hold it:
it was still ending, and its process was taken for one at work. That thread is joined too. With a delay put into each window, both failed before and pass now, on Python 3.11 and 3.14.
Our first version ran `multiprocessing`'s finalizers before the joins, which closed an ending executor's queue and hung.

**A worker imported its libraries twice.** Now the parent loads those that the program begins with before the first step. It stops at the first statement that is not an import of a known or standard library,
since only from there on can a setting differ. Four workers that write a pandas frame, three runs of each in turns, with a load of about 200 on 32 cores:

| Rounds | One process, as at 767092a9 | Loaded after the first step | Loaded before it |
|---|---|---|---|
| 1, seconds | 4.7, 3.3, 3.1 | 4.8, 3.7, 3.0 | 4.7, 3.1, 3.5 |
| 1, CPU seconds | 12.2, 10.1, 8.7 | 14.0, 12.8, 11.1 | 12.8, 8.7, 10.4 |
| 2, seconds | 4.6, 3.7, 3.6 | 11.6, 6.1, 5.2 | 4.8, 4.3, 2.9 |
| 2, CPU seconds | 10.7, 8.5, 10.5 | 34.3, 17.8, 18.5 | 10.9, 10.5, 9.7 |

What only `r.write` imports, and DuckDB with its trial, are still imported twice. We did not try to restart a step at its first import, which would run the top of the program twice.

**SciPy and scikit-learn stay loaded too.** That alone took a round that imports them from 4.9 to 5.2 s to 0.09 to 0.17, in one run of each. We imported all their public subpackages and searched the heap for generators:
they use NumPy's, which is seeded again. The two others are default arguments of private classes. scikit-learn sets variables for OpenMP when imported, which later steps would have lacked,
so what a loaded library puts in the environment now stays. Polars 2.2 starts a thread of its own when imported, so it is still left out.

These held: `hash()`, the count of descriptors and pyarrow's threads were the same in every round, and joblib's processes, OpenMP, OpenBLAS and tqdm ran in forked steps.
