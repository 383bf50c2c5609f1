# A Python program committed what it read from an input that was replaced and then restored

**How it showed.** An independent tester found it. While a round ran, a bad upload replaced an object that the program names with `# lockstep-input`. The step read it, and the backup was put back before the round ended. The job committed the bad value, with status 0. So it did if a directory or a symbolic link was swapped and put back.

**Cause.** Only the files' versions were compared after a round. A restored object has its old ETag, and a file keeps its times when its directory is moved.

**Fix.** Each plan also notes when each input was last touched: on S3 the latest `LastModified`, and in a directory the latest move of a link on the way to a file, of the input itself or of a directory in it. If that has advanced and the versions are the same, the round is run again. The third time in one round the job fails, and can be resumed. The times are no part of what a job is known by, so one whose input was restored between runs still resumes.

**Test.** `test_a_round_is_run_again_if_an_object_was_replaced_and_restored_in_it`, `test_a_round_is_run_again_if_a_directory_or_link_was_swapped_and_put_back_in_it`, `test_a_job_resumes_on_an_input_that_was_restored_between_its_runs`, `test_a_job_ends_if_its_input_is_written_in_every_attempt` and `test_a_step_may_keep_a_temporary_file_beside_its_input`.

**Cost.** A round is also run again if an input was only written again with the same bytes, if the mode or times of one of its directories were set, if a link that leads to it was made anew, or if it was restored before the job was resumed. A job whose input is written again in every attempt now fails. S3's times are in seconds, so a listing that finds an input under 2 s old waits 1 s. In a directory each file is looked at once more.

**Still open.** What leaves no trace in a listing: a file that is added and removed within a round, a version that is deleted to uncover the one before it, and a directory that gains or loses an entry after it was put back. `test_gap_a_round_is_run_again_if_an_object_came_and_went_in_it` shows the first. Nor is a swap of a directory above the input noticed: the case `tables` of the test for directories and links is expected to fail.
A tester of the fix found the same for the directory of a file that the input only links to: `test_gap_a_round_is_run_again_if_the_directory_of_a_linked_file_was_swapped_and_put_back`. And a job that used to run fails if, in three attempts, its input's directory gets the mode that it had, or a link the same target: `test_gap_a_step_may_set_the_mode_of_its_input_s_directory`. The file system's times do not tell that from a swap.

**Tries that failed.** At first every directory up to `/` counted. An independent tester found that `chmod`, `cp -a` or `shutil.copytree` on one above the input then cost a round each time, and failed a job whose input nobody had touched: they set the change time alone, as a move does. Asking also for a new time on the directory's parent would not settle it, since any new file there gives one. So those directories no longer count (`test_a_step_may_set_the_mode_and_times_of_directories_above_its_input`).

Failing the job at once was rejected, since it may have read nothing wrong. So was counting every change to a directory: a step that keeps a lock file beside its input would never finish a round.

**Narrowed later.** `r.read` reads pinned versions, and has none of this. For files that a step opens itself:

- Any change to a directory that is declared whole now redoes the round. That closes a file that comes and goes there, and a swap followed by a new entry. The price is the case that was spared above: a step may no longer keep a lock file in its input.
- Other directories on the way count as moved if their change time is not their modification time and the directory above has changed since. That closes the two swaps that were open. A `chmod` alone still costs nothing. With a new entry above it in the same round, it costs a redo.
- The way is followed as it is spelled. `link/..` used to be resolved first, which lost the link.

What is left has no trace that tells it from harmless work. S3 lists neither an object that came and went nor a deleted version. A directory's time does not say whether the file that came and went matched a glob. A directory above the input that gains an entry
after it was put back looks like any busy directory, such as `/tmp`. `inotify` would see these on one machine, but not on NFS or across a takeover. The tests are in python/tests/test_identity.py.

**Why a `chmod` must cost a round.** We compared a directory's inode, size, links and times, and the time of the one above, after a `chmod` and after a file came and went and the directory's time was put back, as a restore does. In both, only the change time differed. So sparing the first would commit what a step has read in the second.

**One rule for directories and globs.** A step that only read a SQLite database in a declared directory failed its job, since SQLite makes two files beside it. A whole directory now has [the rule of a glob's](file-that-came-and-went-is-counted.md):
a change gets the round run again, and one that recurs in that attempt is taken for a temporary file, until a round passes without one. A move of the directory still counts every time, unless such a file comes or goes after the directory has been put back. That hides the move, as any new entry does in a directory above the input.
At first one flag stood for all of a job's directories. An independent test showed that SQLite in one of them then excused a stray file in any other, for the whole job, and the job committed it. So each directory has its own flag.
A step that keeps its temporary file in another declared directory each round thus has each round run twice: `test_a_temporary_file_in_one_directory_excuses_no_stray_file_in_another`.
The price is that a stray file is missed if the directory was also changed in the attempt before, which is [a stated limit](../../docs/programs.md#what-a-program-must-see-to-itself). A worker with its own copy of the directory does not notice one either.
We weighed excusing only the directories in which Python's audit events show a step's own files. That is exact for `sqlite3`, but blind to commands and to C, and is one more thing to watch.
A read-only connection cannot remove its `-shm` and its empty `-wal`, so those are no input. A `-wal` with rows in it is.
The tests are `test_steps_may_read_a_database_of_sqlite_in_a_declared_directory` and `test_a_job_fails_if_its_input_is_swapped_and_put_back_in_every_attempt`.
