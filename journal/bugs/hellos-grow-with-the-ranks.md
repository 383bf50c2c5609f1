# Every worker's hello carried a revocation for every rank that had been replaced in its life.

**How it showed.** By reading. A revocation takes about 100 bytes, so once all of 4,000 ranks had been replaced, a new coordinator would have been sent 1.5 GB of hellos. Who found it was not recorded.

**Cause.** Each revocation went to all workers, and none was ever dropped.

**Fix.** In a job of over 128 ranks they are shared out: a worker keeps those of at most 128 ranks, its own among them, and each goes to 64 workers or more.

**Test.** `TestAWorkerCarriesFewRevocationsAndEachHasManyBearers` in `internal/coordinator`.

**Cost.** In such a job an eviction is forgotten if the store loses its log entry and all of those 64 or more workers are lost too. It used to take the loss of all workers.
