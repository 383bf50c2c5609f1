# Notes are JSON for the report

**Problem.** A plan was given its last plan's notes, which were any Go values. A coordinator that takes over has only the log, so the log had to copy any value exactly: cycles, overlapping slices, unexported fields, locks.
[Fix after fix](bugs/notes-change-on-the-way.md) grew to 1,433 lines, with `unsafe`, `go:linkname` and unreadable memory for the parts that could not be kept. Three known issues were left, and a plan could still act on another value after a fault.
None of our own programs read a note. `State` already carries bytes to the next plan.

**Decision.** A note is turned into JSON as its plan returns, and only the report reads it. A program that read one must fail loudly, so the question was how.

| Option | A program that reads notes | Other programs |
|---|---|---|
| Give it the notes as JSON has them | Compiles. `Notes["n"].(int)` fails, and a count silently begins again | Unchanged |
| Give it nil | The same | Unchanged |
| Make `Notes` an `any` | Cannot index them. But `json.Marshal(saved.Plan.Notes)` compiles, and silently gives `null` | `plan.Notes[name] = value` no longer compiles |
| **Give `Saved.Plan` a type without `Notes`** | Never compiles | Every way of setting notes compiles. One that returns `saved.Plan` from `Replan` must add `.Again()` |

Only the last leaves no silent case. It cost five such edits in our own code. A defined pointer type would have been assignable to `*Plan` both ways, but Go lets it select the same fields.

**The log keeps its format.** It always had each note's JSON beside the exact copy, and the copy's fields are now ignored. `internal/engine/released_test.go` opens outputs that builds of b816a44 and 767092a9 wrote, and compares the status with what those printed, with the stored report and from the log alone.
A label that is not UTF-8 now appears escaped in the report, as a note's strings do.

**Unfinished jobs of those releases are refused.** A program that moves its count from a note to `State` and keeps its `Version` would resume with an empty `State`, and so give a wrong answer.
Raising the log's version would have kept 767092a9's `status` from reading new jobs, for no need. So each entry has a `revision`, which earlier releases ignore. A job with an entry of another revision is reported if it is finished, and is otherwise refused or overwritten.

**What else was only for old builds.** We expected hundreds of lines, and found about ten beside the notes: a round was excused if a worker sent no ledger, and a join's plan could lack `PlannedFor`.
All workers of a run are one build, so little had been kept for them. `deadcode` found no function in the messaging layer, the join or the command that only tests reach, other than the test helpers and the `InProcess` platform, which users call.

**An independent review** built both releases, and had each write joins, generated tables and Python outputs to a directory and to versitygw. This release's `status` printed what theirs did, and `report`, `verify`, a join that reads the output, and `--overwrite` all worked.
A join of 767092a9 is reported by its command, also through Python. A Python job of either release is refused as another job, which the manual now says.
One bug: `status` told of an unfinished job of those releases that "the same command resumes it". It now gives the command's refusal. One cost of reading no list of uploads without its hash: where b816a44 was killed on MinIO as it published its files, `--overwrite` is refused until some uploads are aborted. Of the deleted tests, two claims still hold and are tested again: what JSON hides of a note
does not reach the log, and a cycle or too deep a note fails the job.

**Revision 2.** When a join's plans became steps, neither number was raised. An independent review resumed a lookup and a shuffle of 492dab3b, and the coordinator crashed on both.
Raising the join's `Version` would have refused the finished joins of 767092a9 too, so the revision rose. Unfinished jobs of b816a44, 767092a9 and 492dab3b are now all refused in one sentence.
Their finished outputs still open for `status`, for `report` and as inputs.
