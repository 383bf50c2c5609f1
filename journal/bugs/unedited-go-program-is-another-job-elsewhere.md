# The same source was refused as a changed program when it was run from another directory

**How it showed.** An independent review ran `lockstep run .` again from a copy of the checkout, and through a symbolic link to it.

**Cause.** A job was known by its executable's bytes, and those have the paths of the build in them.

**Fix.** An executable that `run` builds is stamped with a hash of its source and of the key under which Go would cache it if it were built with `-trimpath`. `go build -n` prints that key, and compiles nothing.
It covers the toolchain and every setting, and has no directory in it, but for an absolute one in a `replace`. A program is still known by its bytes if its tools may read files of which Go knows nothing:
if it calls C, or is built with `-toolexec`, `-asmflags`, `-gcflags` or an external linker's flags. So is one that was built by hand, or by `deploy`.

**Test.** `TestAnUneditedProgramIsTheSameJobFromAnotherDirectory` and `TestAProgramThatIsBuiltInAnotherWayIsAnotherJob` in test/cli, and `TestARecipeChangesWithHowAProgramIsBuiltAndNotWithWhere` in internal/build.

**Cost.** About half a second for each `run` of a directory.

**Tries that failed.** The [hash of the source](function-runs-old-code-that-the-hash-misses.md) alone. It is meant to be the same for any build, so a program with another `-X` value by way of a pattern, another file included in its assembly,
another `GOAMD64` or another toolchain was reported as finished. To build with `-trimpath` would change what `runtime.Caller` tells a program, and to build twice would compile everything twice.
