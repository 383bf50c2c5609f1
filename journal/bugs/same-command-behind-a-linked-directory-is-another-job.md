# A command with relative paths is another job if its working directory is spelt differently, as through a symbolic link

The same command in the same directory was refused as another job, if that directory was reached through a symbolic link.

**Found by.** An independent review of the promises.

**How it showed.** A shell ran the query, and a scheduler with no `PWD` ran it again. The refusal advised `--overwrite`.

**Cause.** `os.Getwd` returns `PWD` as the shell spelt it. That spelling becomes a part of the job's arguments and of its inputs' names.

**Fix.** A relative path begins at the directory that the kernel names, as Python's do. Links in a path that the user has written stay as they are. Comparing canonical paths was rejected: a program's arguments are opaque bytes, and a link that is turned to another night's data should not be followed late.

**Cost.** Nodes that reach a shared directory only by the link's name need absolute paths. The changelog says so.

**Test.** `TestALocationHasOneName` in `store`, which had asserted the old spelling.
