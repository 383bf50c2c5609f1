# A Go program was refused by a function that had been deployed from its very source

**How it showed.** An independent review of [the rule for builds](lambda-runs-old-code.md) built a program with `go run main.go`, and with `go build` in a
clean Git repository. Neither executable's source was found, so it accepted no worker but a copy of itself.

**Cause.** The source is believed only if Go builds the same executable from it again. The first records no package to build. The second records that the
repository was clean, which it no longer is once the executable lies in it.

**Fix.** An executable with no package is built again from the files of its directory. For one from a clean repository, Git is told to pass over untracked files.
The two executables must still be the same.

**Test.** `TestTheSourceIsFoundOfAProgramThatWasNamedByItsFile` and `TestTheSourceIsFoundThoughTheExecutableLiesInItsRepository` in internal/build.

**Cost.** None.
