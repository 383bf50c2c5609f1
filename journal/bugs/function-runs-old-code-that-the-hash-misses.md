# A function's old code ran, with status 0, after an edit that the hash of the source left out

**How it showed.** An independent review deployed a program and then changed a file that imports "C", an `-X` value after its first space, a `godebug` line, or an overlay. Each time the job gave the old answer.

**Cause.** The hash was of the files of a build without cgo, as they lay on the disk, and of `-X` values that a pattern had picked out of the flags.

**Fix.** One rule: a program is the executable that really runs, and its source is all that gives that executable its meaning, and no path. The hash is of the files
of every way in which a worker may be built (either processor, with and without cgo, with the race detector), read through any overlay. It has each module's language
version, the `GODEBUG` defaults, the experiments, and the `-X` values that are in effect, split as Go splits them. For a package that calls C it also has the C files and static libraries of the
module, and the `-D` and `-U` macros. What is installed outside the modules is [compared only in part](function-keeps-an-old-c-library.md) between a submitter and its function.

**Review.** The hash still left out what assembly includes from another directory or under another suffix than `.h`, and the `-D` macros of `-asmflags`. It now has both.

**Test.** `TestSourceChangesWithEverySettingAndFileThatChangesTheProgram` in internal/build.

**Cost.** Five listings in place of two, before and after a build: about 2 s each time on a heavily loaded machine. Every hash changes, so a function must be deployed again. Two releases of Go whose `GODEBUG` defaults for the program differ now make different builds.
