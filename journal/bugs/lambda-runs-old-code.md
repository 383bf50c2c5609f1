# A function that was not deployed again ran its old code, and the result was logged as the edited program's

**How it showed.** An independent review deployed a Go program, edited it and submitted it. The job succeeded with the old answer, and was "already finished"
even after a deployment.

**Cause.** Workers compared only a declared `Program.Version`, which most programs do not have and which an edit does not change.

**Fix.** A run's configuration names the submitter's build, and every worker's hello names its own. The coordinator gives no rank to another build, and ends the
run with a sentence that says to run `lockstep deploy`. An executable's hash would not do, since the function is built for another processor and with other
flags. So `internal/build` has three names.

The programs that come with Lockstep are known by a hash of its source, which every executable embeds. That is the same from `go build`, `pip install` and `make
release`, and needs no step that could be forgotten. A program of one's own is known by the linker's ID of its executable, or by a hash of all the files that it
is built from, with the values of `-X`. `deploy` and `run` append that hash to what they build. For an executable that was built by hand, the submitter looks
for its source, and believes it only if Go builds the very same executable from it again.

**Test.** `TestAFunctionRunsOnlyTheSourceThatWasSubmitted` in test/lambda, `TestAWorkerOfAnotherBuildGetsNoRankAndEndsTheRun` in internal/coordinator, and those
of internal/build.

**Cost.** The protocol's version is 7. An executable carries Lockstep's source, which is 2.9 MB, or 0.9 MB compressed. `run` and `deploy` of a directory list and hash its files, and a submitter
without a stamp links itself again before it launches workers elsewhere. One whose source is not at hand accepts only its own executable, though the function's
source may be the same: Go records nothing by which to tell. Any edit of Lockstep, even of a comment, needs a new deployment.
