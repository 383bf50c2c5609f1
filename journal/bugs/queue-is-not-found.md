# A lost Python thread's tasks were dropped, with status 0, if its queue was in a `defaultdict`

**How it showed.** An independent tester started a consumer in step 1, killed the worker in round 2, and put a task on the queue in step 3. The job should [go back](thread-of-an-earlier-step-is-dropped.md), but committed without the task.
So it did for an `OrderedDict`, a named tuple, a class with slots, a tuple or an enum as the key, a module with over 1,000 globals, and an attribute that came after ten lists of 1,000 numbers.

**Cause.** So as to run none of the program's code, the search for the queue read only a plain `dict`, `list` or `tuple`, and no slots. Data used up its one allowance of 10,000 values.

**Fix.** It reads a subclass with the methods of its built-in type, and slots with their descriptors. Any key gives a name. Attributes and items each have an allowance, and small containers come first.

**Test.** `test_a_lost_thread_s_queue_is_found_in_any_common_holder_and_behind_data`.

**Tries that failed.** We first went by each container's own length. A tester of that fix hid a list of twelve queues behind a table of 1,000 rows of ten. We then added up the lengths of all containers on the way, and another hid 256 queues behind a matrix of 100 by 100. Their product now counts, and numbers and strings have an allowance of their own. A third hid them behind ten smaller grids, so the search is also made in the order of definition, as it first was.

**Cost.** Each of the two searches looks at up to twice as many objects, and passes over up to 400,000 numbers and strings on each level. It runs only in a job that has a thread waiting on a queue.

**Open.** Any short search can be used up. A queue is missed behind 10,000 objects in containers that are both smaller and defined earlier, as the last case of the test shows, which is expected to fail. Those in named tuples or a `defaultdict` did not count before this fix, so a fourth tester could hide a queue that used to be found.

**Closed.** [A step is now a process](../a-python-step-is-a-process.md). No thread outlives it, and one that may have work left fails the job at once. The waits, searches and tests described above are gone, and `python/tests/test_steps.py` holds the new rule.
