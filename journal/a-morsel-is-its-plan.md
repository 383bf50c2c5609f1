# What a morsel gives depends on its plan alone

Buckets take a pass in different rounds, from different makers. That is exact only if a morsel gives each bucket the same rows whoever makes it.
A review found [doubled rows](bugs/remade-ties-are-sorted-twice.md) and [a job that could not finish](bugs/remade-groups-do-not-add-up.md), because batches ended where a worker's memory and cores had them end.

| Option | For | Against |
|---|---|---|
| Make every operator ignore batches | Nothing would need to be pinned | `Top` and `Combine` let out rows when their memory is full. They would have to weigh each row, and would still depend on their room |
| Copy the scan's rows into batches of a fixed shape | The reader would be free | Every row of every shuffle is copied once more. Lookups cut batches too |
| Take `PageBytes` from the plan | One line | A job that fails for a large page keeps its round's plan when it is resumed with more memory, and would fail again |
| **Two limits: one from the plan that shapes batches, and one from the worker at which reading fails** | No copy, and more memory still helps | One more option of the reader |

Only the last was built, so there are no figures.

A test holds the rule. It has the real planner plan queries, and makes each Filling's morsels in two jobs: on workers of 64 MiB with eight matchers, and on workers of 8 GiB in a round with one matcher and batches of 77 rows.
The pieces must be the same bytes. Where the planner may give a pass other sizes, a third job does that, and each partition must get the same rows. The test fails if `plan.Operator` has a field that no query puts before a set.
