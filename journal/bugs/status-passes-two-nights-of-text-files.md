# `status` passed two nights of text files

`status` said "succeeded" of a backup with two jobs' files under one `_SUCCESS`, if they were not Parquet.

**Found by.** An independent test of the operator's tools.

**How it showed.** `examples/primes` was overwritten each night, and copied with nothing deleted. `OUT/*.txt` had every row twice. Release 08eb69c1 has the bug too.

**Cause.** [The earlier fix](status-passes-a-backup-of-two-nights.md) looked only at names that end in `.parquet`.

**Fix.** Any visible file that is named for another job counts, whatever its suffix. Dropping the test of the suffix altogether would have failed an output with a checksum or an index beside one of its own files, as `part-….bam.bai` is.

**Test.** `TestStatusNamesAnotherNightsFileInABackup` in `internal/location`.
