# A finished job whose log had lost its last entry destroyed its own output when its command was run again

**How it showed.** An independent review deleted the newest entry of a job that had been run with `--overwrite`. The same command removed `_SUCCESS` and most files, failed on the rest, and was refused from then on.

**Cause.** The job was taken for unfinished although its own `_SUCCESS` was there.

**Fix.** A job's own `_SUCCESS` must be the one that its log commits, or list a file that the log has withdrawn. Otherwise the log has lost its end: a resume or a takeover fails, says so and leaves the output alone, and `--overwrite` replaces it as a new job.

**Review.** A submitter whose coordinator had said that it published took such a log for a store that did not answer, and reported a success that `status` and the same command denied. It now fails as they do (`TestTheLocationHasTheLastWordOnAJobWhoseCoordinatorDidNotSayThatItPublished`).

**Test.** `TestAFinishedOutputOutlivesItsLog` in `internal/location`.

**Cost.** Such a job is reported failed although its output is whole.
