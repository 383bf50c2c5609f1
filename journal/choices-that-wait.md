# Choices that wait for a count of rows

## The problem

Two bugs had stayed open because a plan had to choose before it could know. [A sum of durations](bugs/sum-of-durations-overflows.md) needs its width before the first file is written.
[A limit](bugs/limit-makes-every-pair-of-a-join.md) needs an unknown part of a join's pairs.

| Option | Why not, or why |
|---|---|
| Bound the sum by the footers | We had that. No useful bound holds for a join |
| Bound it by the join's estimate | A heavy key that the sample misses would still fail the job |
| Begin again after an overflow | Workers would have to report it as no failure, and saved files be discarded |
| Let a limit's steps take turns | Each step would have to stop and go on, with its sets kept |
| A node that chooses between two plans by the rows of a third | Chosen |

Only the first and the last were built. Steps are cut one at a time already, by the true sizes of what is stored, so the choice is ten lines in `flow/either.go` and needs nothing of the workers.
It is a part of the saved plan, so another coordinator makes the same one.

## The cost

The counted rows go through the store. A forecast chooses by its estimates.
