# A vacuumed table is refused

Once a vacuum had removed a dead file that Lockstep wrote, Lockstep refused to read the table.

**How it showed.** An independent review of commits to tables found it. One partition was deleted and vacuumed. Every later job said that a file in `_SUCCESS` was gone.

**Cause.** A file that is named like a job's was held against that job's `_SUCCESS`, even if a table's log had named it.

**Fix.** A list with a `#schema` is never held against one, nor is a named file in a table's `lockstep-HASH-N` directory. This mends the tables of earlier releases too.

**What did not do.** The first fix left out `verify`, which has its own code for this and refused the table in the same words.

**Test.** `test_a_table_is_read_and_verified_after_a_vacuum` and `test_a_table_is_read_as_if_its_own_library_had_written_it`.

**Cost.** None.
