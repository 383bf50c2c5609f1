# With GOFLAGS=-race, lockstep run refused a directory

**How it showed.** An independent review got "go list: -race requires cgo" for a program that had run before builds were compared.

**Cause.** The source was listed without cgo but under the user's flags, and `run` gave up if it had no hash.

**Fix.** By [the rule](function-runs-old-code-that-the-hash-misses.md), each listing says itself whether it is for the race detector. A program whose source cannot be listed is still run, and is known by its executable.

**Test.** `TestTheRaceDetectorIsNoEdit` in internal/build.

**Cost.** None.
