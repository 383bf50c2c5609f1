# A function's old build is accepted after a change to a C library outside the program's modules, or to the build's tools

**How it showed.** An independent review changed a header that a program finds through `-I`. The hash of the source stayed the same, and that is all that a submitter and a function of another executable compare.

**Cause.** The hash had to be the same for any processor and any machine, so it was of the program's modules alone. It also left out the compilers, `-gcflags`, `-toolexec`, and which packages a pattern in `-ldflags` names.

**Fix.** In part. The hash of a program that calls C has a second half, of the headers that it includes by way of `-I`, `-isystem` or a path, and the static libraries that it links by way of `-L` or a path.
The flags are those of its `#cgo` lines, the environment and pkg-config. That half is compared only if both sides were built for Linux on the same processor, and both have such files.
An executable that is older than one of them is built again without Go's cache, to see whether that source is its own.

The flags of `-ldflags`, `-asmflags` and `-gcflags` now count for just the packages that Go gives them to. Of the compiler's, the hash has those that change what a loop's variable means: `-lang` and `-d=loopvar`.

**Review.** That changed the hash of every program. A new command then refused the job of an unedited program that was still built with ce8a612's library, as one whose `program was changed`.
The hash has its earlier form again, with more lines only for a package that such flags change: see `TestAnOrdinaryProgramHasTheSourceThatEarlierReleasesGaveIt`.
And flags for the pattern `tool` or `command-line-arguments` hid an earlier `-X` even if they were for no package. Both now count.

**Open.** What the compiler finds by itself, all that is in `/usr/include` and `/usr/lib`, the compilers, their other flags and `-toolexec`. These differ between any two machines that run a job exactly, as a laptop and the container in which a function was built do,
and so does every library between two processors. The submitter sees the same in both cases, that they differ, so no comparison can refuse the old build and accept the exact job. A shared library is not in the executable at all.
Go's own cache misses a change to an installed file. So a build without `-a` may have the old code under the new hash, on either side, as it would without Lockstep.
A program that is built from its files, as by `go build main.go`, is hashed as its directory's package. So a flag for that package's import path counts, though Go does not apply it: `TestGapAFlagForAnImportPathCountsForAProgramBuiltFromFiles`.
A job is [not resumed](unedited-go-program-is-another-job-elsewhere.md) by an executable that such a change has altered.

**Tries that failed.** We put all of `-gcflags` and `-toolexec` into the hash. A program that was built for a debugger with `-N -l`, or under `-toolexec=env`, then no longer matched its plain build, though it gave the same answer.
A tool that adds tracing and one that changes a constant both show only as other machine code, and so do a new compiler that mends a fault and one that does not.

**Test.** `TestFlagsForToolsChangeTheSourceJustIfTheyChangeTheAnswer`, `TestAnInstalledCLibraryIsComparedBetweenBuildsForOneProcessor`, `TestAHeaderThatPkgConfigLeadsToIsPartOfTheSource` and `TestAnExecutableIsNotTakenForABuildWithAHeaderThatHasChangedSince` in internal/build. `TestGapAHeaderOfTheSystemIsNoPartOfTheSource` is expected to fail.

**Cost.** Two machines with different releases of such a library, for the same processor, must now use the same executable. An executable that is older than such a file costs a whole build wherever its source is looked for. The half for the modules has 68 bits, and the other 40.

**Closed.** [A program is now known by its bytes](../a-program-is-its-bytes.md), so nothing that goes into an executable can be missed. The scanning and its tests are gone.
`TestAChangedHeaderOfTheSystemIsBuiltInDespiteGosCache` and `TestEveryChangeOfTheProgramChangesItsHash` stand in for the two expected failures.
