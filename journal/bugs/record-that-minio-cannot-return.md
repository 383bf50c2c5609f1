# A `_SUCCESS`, claim or log entry that MinIO finds damaged is taken for an outage

**How it showed.** An independent review flipped a bit of each on MinIO's disk. Every command then failed after a minute with "the store is unavailable", also with `--overwrite`.

**Cause.** Other stores return the damaged bytes. The same command then repairs `_SUCCESS`, and `--overwrite` replaces a job whose claim or log is damaged. MinIO answers 503 `SlowDownRead`, as it does when its disks are down, and nothing may be replaced because it could not be read.

**Fix.** MinIO still returns the headers of an object whose data is damaged, which it cannot do without the object's disks. So after each `SlowDownRead` for a whole object, its headers are asked for. If every try in the minute ends that way, the error says that the object is damaged, and it is treated as damaged bytes are on other stores. So are a report, and the object on which create-once is tested. One try with any other outcome leaves it an outage. Nothing is written to find this out. An unreadable `_SUCCESS` is the job's only if it has the right size, and stands over that job's files alone.

**Test.** `TestAWholeObjectIsHeldBackOnlyIfEveryTrySaysSoAndFindsItsHeaders` in `store`. `TestARecordThatTheStoreHoldsBackIsDamagedAndNoOutage` and `TestAnotherProgramsSuccessThatTheStoreHoldsBackIsLeftAlone` in `internal/location`. On MinIO itself, with one disk, the same command repaired `_SUCCESS` in 121 s. With `--overwrite` a job replaced one with a damaged claim in 127 s, and one with a damaged log entry in 66 s.

**Cost.** Every read of the damaged object takes a minute, and a command may read it several times.

**Open.** Damage that MinIO meets only after it has begun its reply, as it may in a large object, still looks like a faulty link, and damage to the headers like an outage. The command then fails, and names the object. `TestGapDamageToARecordsHeadersOrLateInItsDataLooksLikeAnOutage` in `store` shows both, with a scripted store.

**Tries that failed.** The [copy that shows a damaged file](file-that-the-store-cannot-return.md) is no use here. It is a write, and these objects are also read by `status` and `--dry-run`, which write nothing.
