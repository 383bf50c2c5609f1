# A `_SUCCESS`, claim or log entry that MinIO finds damaged is taken for an outage

**How it showed.** An independent review flipped a bit of each on MinIO's disk. Every command then failed after a minute with "the store is unavailable", also with `--overwrite`.

**Cause.** Other stores return the damaged bytes. The same command then repairs `_SUCCESS`, and `--overwrite` replaces a job whose claim or log is damaged. MinIO answers 503 `SlowDownRead`, as it does when its disks are down, and nothing may be replaced because it could not be read.

**Fix.** MinIO still returns the headers of an object whose data is damaged, which it cannot do without the object's disks. So after each `SlowDownRead` for a whole object, its headers are asked for. If every try in the minute ends that way, the error says that the object is damaged, and it is treated as damaged bytes are on other stores. So are a report, and the object on which create-once is tested. One try with any other outcome leaves it an outage. Nothing is written to find this out. An unreadable `_SUCCESS` is the job's only if it has the right size, and stands over that job's files alone.

**Test.** `TestAWholeObjectIsHeldBackOnlyIfEveryTrySaysSoAndFindsItsHeaders` in `store`. `TestARecordThatTheStoreHoldsBackIsDamagedAndNoOutage` and `TestAnotherProgramsSuccessThatTheStoreHoldsBackIsLeftAlone` in `internal/location`. On MinIO itself, with one disk, the same command repaired `_SUCCESS` in 121 s. With `--overwrite` a job replaced one with a damaged claim in 127 s, and one with a damaged log entry in 66 s.

**Cost.** Every read of the damaged object takes a minute, and a command may read it several times.

**Second fix.** MinIO checks an object a mebibyte at a time, so damage later in a large record broke the reply off, as a faulty link would. On MinIO itself, a request for the last byte that had arrived got that byte, and one for the next got a status of 206 and nothing else. No link tells those two replies apart. So each try that breaks off asks for both, and the object is damaged if every try in the minute ends that way. `TestAWholeObjectThatBreaksOffIsHeldBackOnlyIfThatVeryByteIsWithheld` in `store` shows it.

**What no client can mend.** With a bit flipped in the metadata of `xl.meta`, MinIO on one disk left the object out of listings, and answered 500 to GET, HEAD, PUT and DELETE alike. So `--overwrite` could not publish a `_SUCCESS` there, even if it knew of the damage. An empty `xl.meta` counts as no object, and is harmless. `TestGapDamageToARecordsHeadersLooksLikeAnOutage` in `store` shows it. Its first form had guessed that MinIO answers 503.

**Tries that failed.** The [copy that shows a damaged file](file-that-the-store-cannot-return.md) is no use here. It is a write, and these objects are also read by `status` and `--dry-run`, which write nothing.
