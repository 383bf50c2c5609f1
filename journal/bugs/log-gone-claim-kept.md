# A job whose log had been deleted ran again under its old id, and swapped the files under its old `_SUCCESS`

**How it showed.** An independent review removed the log of a finished job and changed an input. The command then failed for good, with `_SUCCESS` over other files than it listed.

**Cause.** A claim without a log was taken for a job that had yet to begin, although `_SUCCESS` named that job.

**Fix.** Such a location holds a job's output without its log. It is refused, and `--overwrite` replaces it as a new job.

**Test.** `TestAFinishedOutputOutlivesItsLog` in `internal/location`.

**Cost.** None.
