# A restore that was cut short blocked its job

An unfinished job's own file was taken for a stranger's if it had the wrong size, so that its command was refused.

**How it showed.** An independent test of the operator's tools restored a backup up to half of one file, without `_SUCCESS`. A missing file or a flipped bit was made again, but this was refused, also with `--overwrite`.

**Cause.** A job knew its files by name and size.

**Fix.** Until its `_SUCCESS` is there, a job knows them by the names in its log. Publishing then finds the file damaged, and its round is run again. A finished output with a changed file is still refused and left alone.

**Cost.** None.

**Test.** `TestAFileThatARestoreCutShortIsMadeAgain` in `internal/location`.
