# Saving a Python state of half of r.memory killed every worker

**How it showed.** An independent review saved a table of a quarter of `--memory` in a tuple, as the alleles example does.

**Cause.** The table was copied into a stream, that into a byte array, and that into a pickle, before the worker took its own copy.

**Fix.** Arrays and tables are sent from where they lie, also inside other values, and are used in place when they arrive.

**Test.** `test_a_state_is_saved_and_loaded_without_copies`.

**Cost.** The arrays in one received value share its memory, which is freed with the last of them. The worker still holds one copy of a state.
