# A temporary file excused a stray file

Where SQLite's files came and went in a declared directory, a stray Parquet file that did so too was counted, with status 0.

**Found by** an independent review of the stated limits. 0.1.0 failed such a job.

**Cause.** A directory's times do not say which file came and went. So once that had happened in two attempts, [everything in the directory was excused](input-restored-within-a-round.md).

**Fix.** While a directory is excused, the coordinator has inotify name the files that leave the inputs' directories. One with the suffix of an input beside it gets the round run again, unless it is hidden, has a name of SQLite or `tempfile`, or came and went in the attempt before too.
A coordinator that has taken over has no names, and runs the round again. inotify only adds reasons to what the times say, so its blind spots make nothing worse.

**Tries that failed.** Suffixes of all directories together took one directory's `lock` for a stray, since another had inputs with no suffix. A watch in each worker would end with its own step, while others still read, and the kernel allows a user 128 of them.
Excusing only SQLite's names would fail programs that keep a lock there, which the manual allows.

An independent test of our first fix failed right jobs whose temporary files did not match their glob, or had no suffix beside a README. It also passed strays in a new folder, and in a directory that has only folders. Those are mended.

**What is left.** A stray file that comes under one name in two attempts in a row, one that is named like a temporary file, one in a new folder that has no `=` and lies beside only files, one that another machine puts into such a directory on NFS, and [what S3 keeps no trace of](file-that-came-and-went-is-counted.md).

**Cost.** None unless temporary files come and go. A temporary file like the inputs costs two attempts, not one.

**Test.** `test_a_temporary_file_excuses_no_stray_file_in_its_own_directory`.

**Still open,** and expected to fail: `test_a_step_sees_no_stray_file_that_comes_under_one_name_in_every_attempt`, `test_a_step_sees_no_stray_file_in_a_new_folder_beside_a_temporary_file` and `test_a_step_that_lists_a_bucket_itself_counts_no_object_that_comes_and_goes`.

**A second test of the fix** had `tmprss2.csv`, a gene, taken for temporary. Only the names that `mktemp` and `tempfile` draw are now. It also found the price of counting folders: an empty temporary folder with a new name in each attempt fails the job, if the input has folders. The kernel does not say what a folder that is gone held, and a stray in it would be a wrong answer, so that stays. A glob that could not descend into it should excuse it. `test_a_step_may_make_a_temporary_folder_among_partitions` is expected to fail.

**Why a name that recurs has no fix.** One step makes `in/scratch.txt`, lists `in/`, keeps the names that it knows, and removes the file. Another lists `in/` while someone else's `in/scratch.txt` is there, and keeps all. The kernel sees the same creation, listing and removal, and only the second is wrong.
inotify could say that a listing fell within the file's life, but that fails the first step too. A watch on each new folder would be set after its files may have gone, and would take a temporary folder's files for strays.
