# `--overwrite` threw its own saved rounds away if the store refused to return one log entry

**How it showed.** An independent review refused one read while a stopped job's command was run again. That began a new job from nothing, without a word.

**Cause.** Any error in reading the claim or the log counted as "another job".

**Fix.** A job is replaced only for what the store has answered: it is another job, it has finished, or its claim or log is damaged. Any other error ends the command. So does a claim that cannot be read when the number of workers is to be chosen, since with another number the command would be another job.

**Test.** `TestOverwriteDoesNotReplaceAJobThatItCouldNotRead` in `internal/location`.

**Cost.** None.
