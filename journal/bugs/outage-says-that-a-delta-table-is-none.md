# An outage says that a Delta table is none

A short outage of S3 made a call with a Delta table's URL raise `Refused`, so that a scheduler did not try again.

**How it showed.** An independent review of commits to tables found it. Five seconds of 503 did it, for an input and for the output.

**Cause.** Any error in looking for `_delta_log` meant that there was none.

**Fix.** For the output, an outage raises `Failed`. An input still goes to the command, since most are plain files and the command waits for the store. If the command then refuses it as a Delta table, and it is one, the call raises `Failed`.

**Test.** `test_an_outage_does_not_say_that_an_output_is_no_table` and `test_an_outage_that_hides_a_delta_table_does_not_refuse_it`.

**Cost.** None.
