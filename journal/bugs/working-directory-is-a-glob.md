# A relative glob could join another directory's files, with status 0

**How it showed.** An independent tester gave `--left 'in/*.parquet'` in a directory called `run[1]`. The job joined the files of `run1/in`, and `verify` agreed. In `Data [v2]` it was refused.

**Cause.** The working directory was put before the glob, and its name was then read as a part of it.

**Fix.** Its wildcards are escaped, unless the whole name exists, and a glob's root reaches past escaped ones. Python leaves such a path to the command.

**Test.** `test_the_name_of_the_working_directory_is_no_part_of_a_glob`.

**Review.** A tester of the fix found that `run\[1\]/in/*` was no longer joined: the root kept the backslash before `]`. It now loses every escape. `TestAGlobsRootIsItsDirectoriesThatAreSpelledOut`.

**Cost.** Messages show such a glob with its backslashes.

**Not chosen.** To take every directory that exists for spelled out. A stray directory called `{a,b}`, which `mkdir` makes in a plain `sh`, would then change what a glob finds.
