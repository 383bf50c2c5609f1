# `--overwrite` removed the earlier output before it found that one of its own files was damaged

**How it showed.** An independent review cut a staged file short and resumed the job. There was no output at all while the rounds were run again, nor afterwards when they failed.

**Cause.** The job asked only whether some upload had each file's key.

**Fix.** The store has a new call, `CheckStaged`, and every file passes it before the earlier `_SUCCESS` goes. A directory hashes the file. S3 compares the parts' sizes and checksums, and since it shows an upload's bytes only once that is published, the earlier files there stay until the new ones have been published and checked.

On S3, damage that only reading back shows is still found after the earlier `_SUCCESS` has gone. That is [a known issue of its own](overwrite-withdraws-success-before-damage-shows.md).

**Test.** `TestAnEarlierOutputStaysIfAStagedFileIsDamaged` and `TestEarlierFilesStayUntilTheNewOnesHaveBeenPublished` in `internal/location`. In `test/conformance`, "an upload is checked without appearing" and the tests of damaged files.

**Cost.** When it replaces an output, a job hashes its files twice in a directory, and makes one more request for each on S3. There the old files and the new are visible together for a time, with no `_SUCCESS`. `store.Store` has one more method.
