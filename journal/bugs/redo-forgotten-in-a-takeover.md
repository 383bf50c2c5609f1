# A new coordinator dropped a worker's call for a redo, and the job stood still

**How it showed.** An independent review deleted an exchanged object while the coordinator was being replaced. Every process was healthy, and nothing happened
until `--round-timeout`.

**Cause.** A worker says that its round must be redone once on each connection. A coordinator that still waited for other survivors ignored that, and a
divergence too.

**Fix.** It keeps the call, and redoes the round when the last rank has a holder, in place of opening it.

**Test.** `TestACallForARedoIsKeptUntilTheLastSurvivorIsBack`. The simulator's `TestSeedsWithTakeoversAndResumes` has this fault, and resumes, lost launches and
lost entries.

**Cost.** None.
