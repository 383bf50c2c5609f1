# A Plan that changed what it was given changed the plan that a rollback ran

**How it showed.** An independent review counted in `saved.Plan.State` in place. After a rollback the job committed with half of its output missing.

**Cause.** The program was handed the coordinator's own plan, reports and arguments, and the coordinator kept the very plan that the program returned.

**Fix.** A plan is copied in both directions, by `Plan.AsLogged`. Reports and arguments are copied on their way to `Plan`, `Forecast` and `Inputs`.

**Test.** `TestAProgramCannotChangeWhatTheSystemRemembers`.

**Cost.** Two copies of a plan, and one of the reports, in each round.
