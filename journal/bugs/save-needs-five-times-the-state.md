# Saving a Python state of half of r.memory killed every worker

**How it showed.** An independent review saved a table of a quarter of `--memory` in a tuple, as the alleles example does.

**Cause.** The table was copied into a stream, that into a byte array, and that into a pickle, before the worker took its own copy.

**Fix.** Arrays and tables are sent from where they lie, also inside other values, and are used in place when they arrive. A state of more than a quarter of `r.memory` passes through the worker in pieces, each of which waits until the one before is in the store: `Round.AwaitSaves`.

**Test.** `test_a_state_may_fill_the_step_s_memory_and_outlasts_its_worker`.

**Cost.** The arrays in one received value share its memory, which is freed with the last of them. Saving a large state waits for the store, and loading it always reads it from there. What is pickled, such as a long string, is still held twice while it is loaded.

**Tries that failed.** Leaving out the copies in Python alone cured the case. But the worker still held the state, and the one before it as garbage: at 1 GiB, workers were killed with three quarters of `r.memory`, and with half if the step made a new array from the old.
