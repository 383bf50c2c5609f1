# A changed shared library got the old answer

After a C library that a Go program links to was rebuilt, the same command reported the old answer, or resumed with rounds of both.

**Found by.** It was [a known limit](../a-program-is-its-bytes.md). A review of the known bugs showed it on the real command.

**Cause.** A program was known by its executable alone.

**Fix.** Its hash has a second part, of the libraries that it needs and those that they need, as the loader has mapped them. The submitter starts such an executable to ask. So a worker with another library is turned away, too.
The C and C++ runtimes are left out, or no job could move between two machines.

**Rejected.** Hashing all that is mapped would count what a cluster preloads on its login nodes, and would depend on the moment.

**Cost.** Each process reads those libraries once. A static executable has the hash that it had.

**Open.** What a step opens with `dlopen` is not seen, nor are the libraries on macOS or of a `WorkerExecutable`. `Program.Inputs` can name them.

**Test.** `TestAProgramIsKnownByItsSharedLibrariesAndByTheirs`.
