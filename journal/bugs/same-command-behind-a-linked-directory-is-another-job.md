# A command with relative paths is another job if its working directory is spelt differently, as through a symbolic link

The same command in the same directory was refused as another job, if that directory was reached through a symbolic link.

**Found by.** An independent review of the promises.

**How it showed.** A shell ran the query, and a scheduler with no `PWD` ran it again. The refusal advised `--overwrite`.

**Cause.** `os.Getwd` returns `PWD` as the shell spelt it. That spelling becomes a part of the job's arguments and of its inputs' names.

**Open.** No fix has been tried yet.

**Test.** [Its script](../../test/known/testdata/same-command-behind-a-linked-directory-is-another-job.py) is expected to fail.
