# The work of a Python thread that an earlier step had left to run was lost with its worker, with status 0

**How it showed.** A step started a thread that was no daemon and would make a file in the next round. The worker died in that round, and the job committed without the file. Who found it was not recorded.

**Cause.** The step that began the thread was saved, so it did not run again, and nothing recorded that the thread had not ended.

**Fix.** A rank saves the name of such a thread with its state, until a later step ends without one. A worker that must start a new Python and finds a name there takes the job [back to the round](../rollback.md) that saved it.

**Test.** `test_a_step_runs_again_if_a_thread_that_it_left_at_work_is_lost`, `test_no_step_runs_again_for_a_thread_that_has_ended`.

**Review.** The job went back for a harmless thread too, and the fourth time failed it with a message that blamed the store. Such a job used to lose only the round in hand.

- It no longer goes back for a thread that [only ticks](ticking-thread-hangs-the-last-step.md). `test_a_job_does_not_go_back_for_a_thread_that_only_ticks`.
- Rollbacks are counted anew whenever the job saves a round for the first time, and the message names only the thread. `test_a_job_that_gets_no_further_for_a_lost_thread_names_it_and_can_be_resumed`, `TestRollbacksAreCountedAnewOnlyWhenTheJobGetsFurtherThanEver`.
- A rank whose step returned false, while rank 0's went on, did not record a thread that waited for an event, so that was still lost with status 0. Each rank now gives a name for either outcome. `test_a_job_goes_back_for_a_thread_as_often_as_it_gets_further_whatever_the_thread_s_rank_returned`.

**A thread that waits on a queue** was taken to be between two tasks, and not recorded. If the new Python did not start it again, later tasks were never done, with status 0. To go back whenever one is lost would fail the long jobs that do start it again, and those are exact.
So a rank now saves the name of that queue, which is the way to it from a module's globals. If a step in a new Python leaves a task on that very queue, and no thread waits on it or is at work, the job goes back to the first round that left such a thread.
It does so only if it has never gone back that far, which the coordinator reads from the log and tells the workers in a new field, `went_back_to`.
`test_a_job_goes_back_for_a_task_on_a_queue_whose_thread_was_lost`, `test_a_job_whose_workers_never_last_goes_back_for_a_queue_only_once` and the two beside them.

**Review.** The search asked every object for its `__dict__`, and called that one's `copy`. So it made what a lazy proxy stood for, and a job without any fault failed if a global was a dictionary with attributes, its own `copy` and a key `items`.
It now passes over an object whose class has a `__getattr__` or a `__dict__` of its own making. `test_the_search_for_a_queue_runs_none_of_the_code_of_the_objects_that_it_meets`.

An independent tester then found that it missed [a queue in a `defaultdict`, and in other common holders](queue-is-not-found.md).

**Cost.** Two small objects for a rank with such a thread. A job whose lost thread was only sent `"stop"` runs its rounds twice, which counts against `--max-cost`.

**Tries that failed.** We did not go back for a heartbeat, taken to be any loop `while not stop.wait(seconds):` that made no choice and named only libraries, paths and plain values. But a step can hand over work through a file, or by changing a global. A thread that mirrored a file was lost, and the job committed with a stale copy. `test_a_job_goes_back_for_a_thread_that_does_more_than_tick_between_its_waits`.

We first went back for a task on a queue as often as it happened. An exact job failed: its consumer did all of its work in the first step, the fifth put `"stop"` on the queue, and no worker lasted over three rounds.

**Open.** Of any other thread nothing shows whether it had work left: one that polls a list does nothing, or must not be lost, depending on what later steps put there. So the job goes back, and fails if no worker lasts from that round to the thread's end. `background-thread-outlives-every-worker.py` in `test/known` shows it. To wait for the thread in every step would fail those jobs even without a fault.

If a queue's thread is lost after the job has gone back that far, for whatever reason, its tasks are never done, with status 0. `thread-on-a-queue-is-lost.py` shows it. A job whose `"stop"` does nothing and one whose `"stop"` makes the consumer write a last file look the same to every Python but the lost one.
Where no worker lasts, to commit is wrong for the second, and to fail is wrong for the first. Nor does the job go back for a queue that is no `queue.Queue`, or that a short search from the globals does not find: it looks three levels deep, and on each at 10,000 attributes and 10,000 items, the first 1,000 of each container. Queues under keys other than strings, integers, enums and tuples of those count as one.

**Closed.** [A step is now a process](../a-python-step-is-a-process.md). No thread outlives it, and one that may have work left fails the job at once. The waits, searches and tests described above are gone, and `python/tests/test_steps.py` holds the new rule.
