# Tests that had been loosened or excused

Several tests had been given easier work or an excuse after they failed, and one promise had gained an exception that no test of a whole job covered.

**Found by** a review of our commits. None compared an output less strictly, and none of the stricter tests has found a bug.

| What had changed | Now |
|---|---|
| The slow worker's program got 16 rounds for 8 | A throttled worker, and one with a slow link, must again go by round 8. They went in rounds 5 or 6, and 2. The lossy one keeps 16: it went in rounds 6 to 8, by the chance of its drops, and the documented bound is a time |
| That program made calls of 4 KiB for one of 8 MB | `TestAThrottledWorkerThatMakesLongCallsIsReplacedAndNoOther` runs the old one. The worker may go as slow or as silent |
| The largest spilling tables got larger row groups | They have groups of 2,048 rows again, in several files |
| `make spilling` had no time limit, and nothing ran it | It has one, and is a part of `make review` |
| A drawn query could fail if our own binder excused it | Those that DuckDB answers are counted, and may be 3 plus 2% of the answered. Of 16 failures in the usual seeds, 1 was such. TPC-H's queries had the same excuse unnoticed, and now have none |
| The simulator says that a corked step waits | `TestACorkedStepSaysThatItWaitsOnceItHasSentEverything` shows that a real one does |
| A round may be saved with an empty checkpoint for a barred rank | `a-barred-worker-wakes-*` wake that worker and deliver its upload as the rank is closed, or at the commit. The output must be DuckDB's, with none of its files |

**Left as they are.**

- One leftover round for each victim is what the documents promise.
- `make fuzz` passes over only [a race in Go](fuzz-fails-at-its-time-limit.md), which a test pins down.
- Tests skip a server that lacks what they test: LocalStack checks no signature, only versitygw keeps parts as plain files, and only MinIO enforces policies.

**Round 8 depended on the machine.** A throttle is a share of a core, so a faster core makes its victim less slow. At 0.01 cores it went in rounds 4 to 7. At 0.014, as if the machine were that much faster, it went in rounds 6 to 8, and at 0.02 in 13 and 16.
Each round of that program now takes a worker at least 55 ms of CPU time, which is about what it took on our loaded machine. It then went in rounds 4 to 6 in 20 runs, and in 5 to 7 in six more whose own work was taken out. The bound is still round 8.
