# A held table was forgotten between two resumes

A chain of joins that ran on 6 workers, then on 4 and then on 6 again panicked in its join step, and no resume got past that.

An independent test of the engine under faults found it.

**Cause.** Two lists said which sets were filled: `flow.Query.Kept` and the planner's. The planner keeps a set only while each step has it.
On 4 workers one table was worth broadcasting, so the next "hold" step left it out. flow still had its name, and back on 6 workers took it as filled.

**Fix.** flow follows the planner's rule: when a step ends, it forgets the sets that the step did not have. Nothing else was tried.
A job whose log already has the bad plan needs `--overwrite`.

**Cost.** Such a table is read again.

**Test.** `TestASetThatAStepHasDroppedIsFilledAgain` in `internal/engine/flow`.
