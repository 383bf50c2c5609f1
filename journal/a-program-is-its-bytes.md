# A Go program is its bytes

**The problem.** A function was accepted if it had the submitter's *source*. Go records no such thing, so we worked it out: five listings of the packages, the flags of each tool, includes in assembly and C,
pkg-config, and a second build to see whether a directory was an executable's source. That was 600 lines, and each review [found another input](bugs/function-keeps-an-old-c-library.md) that it missed.
Every miss was an old answer with status 0.

**The rule.** A job names the hash of its workers' executable, and a worker shows the hash of its own. One function, `build.Compile`, builds for `run` and for `deploy`, with `-trimpath` and `-buildvcs=false`.
The price is that an executable that was built by hand no longer matches a directory of the same source. That is now a refusal, which says what to do.

| Question | Chosen | Not chosen |
|---|---|---|
| Which hash | XXH3 of the whole file | The linker's ID, which we had. It is free to read, but survives a patch of the file |
| When a worker reads its executable | Only if its invocation asks, which a join's does not | Always: each worker of a join would read tens of megabytes for nothing |
| A Mac, or a function on arm64 | Build twice, and ask the function for its processor | Build for both processors and accept either. That is a third build, and a job in the lab would not be the same job as on Lambda |
| What such a job is known by | Both hashes | The coordinator's alone misses an edit of a `_linux.go` file, and the workers' alone one of a `_darwin.go` file |
| Whether C is compiled | If the main module has some, or the user asks | Go's default links the machine's C library into any program that imports `net`, so two machines would differ. Never to compile it would drop a program's own C files without a word |
| Go's cache, which misses a changed header | `-a` for a program with C, so each of its runs is a first run | Scanning for headers again. A changing macro in `CGO_CPPFLAGS` would be quicker, but changes the build ID and so the bytes; we did not try it |

**Lockstep's own programs** keep the hash of its source, so that a wheel, a Mac and `join.Run` work with that release's function. It is now also the version of those that declare none.
A program is ours only if each of its functions is a plain function of an internal package, since a closure may hold a user's code. Which functions they are is a part of its name.

The embedded source has the tests in it, and the hash skips them. We tried to keep them out of the executable too, which made it 1.3 MB smaller. But `go:embed` cannot exclude a suffix, so 21 patterns
spelled out every other ending of a name, as in `[a-z]*[^s]t.go`. A new file could then need a new pattern, and deleting a pattern's last file broke the build. We went back to one pattern for each folder.

**What it gains.** `lockstep run examples/primes --workers 2`, in turns, on a busy machine of 32 cores:

| | Before, seconds | After | CPU seconds before | After |
|---|---|---|---|---|
| First run, with an empty cache | 27.7, 21.2, 42.9 | 20.1, 27.1, 21.3 | 141, 126, 121 | 112, 113, 108 |
| Second run | 4.0, 3.6, 4.4 | 1.4, 2.5, 1.1 | 10.2, 10.2, 8.0 | 3.0, 2.3, 2.8 |


The gain is the listings and the planned build that are gone, and a link without symbols; we did not time those apart.

**A wrong guess.** We took the question to a wrapper script for something that only old programs need. It is how a script is told from the program that it starts, so it stays.

**An independent review** found no fault. From another directory and with `go.work`, an edit of an embedded file, of another module or of `-ldflags` in `GOFLAGS` each gave the new code, and a copy of the tree behind a link was the same job.
`go run` of a program that calls `lockstep.Run` was the same job each time, and `go build` of it another. `locksteptest` worked, and so did a join and a Python program from a wheel.

**Not run.** A Mac, and a worker on arm64. `TestAJobNamesTheExecutableForItsFunctionsProcessor` shows that a job names the bytes that `deploy` packs for the other processor.

**Left.** A shared library is not in the executable, and was not compared [until later](bugs/changed-shared-library-gets-the-old-answer.md).
