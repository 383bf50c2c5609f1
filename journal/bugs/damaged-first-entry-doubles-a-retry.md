# A damaged log entry let a retry double its rows

Python read a job's first log entry without its hash or its copy, so one changed byte hid an append from its retry.

**Found by** an independent review of [the change](retried-append-doubles-its-rows.md#a-script-that-writes-its-input-again) that moved a job's digest from the report to the Python package. No release had it.

**How it showed.** We harmed `log/00000001.json` while the job ran. With a changed name of an input, the call committed under another digest, and its retry gave 40 rows for 20.
If the entry was lost the call failed after its job, and if it was cut it raised `JSONDecodeError`. The copy was sound each time.

**Cause.** The package read the one object as plain JSON.

**Fix.** It reads both objects, and passes over one that is gone or is no JSON. If they differ it commits nothing, and says to call again.

**Cost.** One more read. A changed byte in either object costs the job, since Python has no XXH3 to tell which is sound.

**Test.** `test_a_harmed_log_entry_hides_no_retry` in python/tests/test_defaults.py.
