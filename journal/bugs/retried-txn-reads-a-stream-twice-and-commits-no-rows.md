# A retried txn committed no rows of a stream

A call that ran the command twice read a DuckDB relation over a stream twice, and committed the second, empty reading under its `txn`.

**Found by** an independent test of the clients. With `mode="overwrite"` it emptied the table.

**Cause.** The command runs again if an earlier call with the `txn` has left another job. Each run staged the tables anew, and only Python's iterators were known to be readable once.

**Fix.** A call with a `txn` stages each table in memory once, and keeps the bytes in a file with no name for its later runs. Readers are no longer read into memory for this.

**Not chosen.** Links to the first run's files would outlast a killed caller. An open descriptor for each file would meet the limit of 1,024.

**Cost.** One more copy of the Parquet bytes on the local disk, during a call with a `txn`.

**Test.** `test_any_stream_of_rows_is_read_once_though_the_command_runs_twice`.
