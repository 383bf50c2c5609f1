# A file that came and went was counted

A Python step that expands its declared glob itself counted a file that was there for only a part of the round, with status 0.

**Found by.** It was [left by an earlier fix](input-restored-within-a-round.md). A review of the known bugs showed it on the real command.

**Cause.** The times of a glob's directories were passed over, since files that it does not match may be written there.

**Fix.** If such a directory has been modified and has the same names as before, something came and went, and the round is run again.
No trace says whether it matched. So from then on such files are taken for temporary ones, until a round passes in which the directory is not modified.

**Tries that failed.** At first that excuse ended whenever the names differed between two looks. An independent test of the fix ran SQLite beside the glob, whose journal was there at some looks and not at others. Many rounds were run again, and the job failed: `test_a_temporary_file_beside_a_glob_may_outlast_some_rounds`.

**Rejected.** Counting it every time would fail a right job that keeps a lock file there. `inotify` gives the name, but sees no other machine's writes, and nothing across a takeover.

**Cost.** One more round whenever such files begin to come and go.

**Limit.** A stray file is missed if the directory gains or loses another in that round, or had a temporary one in the attempt before. S3 keeps no trace at all: `test_a_step_that_lists_a_bucket_itself_counts_no_object_that_comes_and_goes`. To see what the step saw we would have to sit under every library that can list, C++ included. So it is [a stated limit](../../docs/programs.md#what-a-program-must-see-to-itself), and `r.read` is the way round it.

**Test.** The cases with globs of `test_a_round_that_may_have_read_other_files_is_run_again`, and `test_a_temporary_file_of_every_step_costs_its_job_one_round`.
