# A piped list was read twice for a txn

A corrected call with the `txn` of a failed one hung if its input was a list in a named pipe.

**Found by.** An independent test of the fixes to commits. With `/dev/fd/N` the list seemed empty. Release 08eb69c1 hangs too.

**Cause.** The command runs twice if the `txn` has left another job, and each run copied the pipe anew.

**Fix.** The call keeps what it has read from a pipe.

**Cost.** The list stays in memory during the call.

**Test.** `test_a_corrected_txn_reads_its_pipe_once`.
