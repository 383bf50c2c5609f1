# Work that was too much for a worker is planned smaller before it is tried again

## The problem

Reviews kept finding sound jobs that failed on every resume. Some memory was not counted, or some work outlasted a life, and the same round was tried again as it was.
Only a round's new rows and its open passes could shrink, and only for time.

## The rule

| The round | Then |
|---|---|
| Outlasts a worker | It gets fewer new rows, fewer buckets of an open pass, fewer morsels to tell and fewer buckets to decide. At the second time, a broadcast that is larger than its rows is given up. At the third, a set whose buckets it writes is divided |
| Ends a worker's process | It gets fewer buckets and morsels likewise. The rest of the job is planned for half of the workers' memory, then for a quarter, and never for less than 64 MiB |

Less memory takes the path that a resume on smaller workers already had: smaller buffers and rounds, and a spill if the sets no longer fit. The limits at which a job fails, such as the largest row, still go by the real memory. If a set cannot be divided, [the ration grows again](bugs/one-crash-rations-a-job-into-failing.md).
The third death in a row still fails the job. A resume keeps the smaller plan, unless its workers are larger.

## Options

| Option | Why not |
|---|---|
| The coordinator tells `Replan` of less memory, which needs no new field | The planner could not tell that from a resume. Workers would go on giving sets the room of their real memory, as they must after a resume with more |
| Workers are told that they have less | A row that fits would then be refused as too large |
| Only kills for memory count | Lambda does not say why a process has ended |
| Only the step gets less memory | The steps of a spill are alike, so each would lose its own workers |

## What it does not do

It is a net, and no substitute for counting. With only this rule, [many sums](bugs/many-sums-kill-small-workers.md), [a long list](bugs/long-in-list-kills-small-workers.md) and
[too many samples](bugs/sort-after-a-growing-join-kills-workers.md) still failed, because what they took did not shrink with the plan. Each needed its own fix.

## Cost

A crash now redoes the round on all ranks, where others would have taken over the one share. The job may then spill where it need not have. Deaths that are not the step's doing cost what they did.

## Tests

`TestARoundThatEndsItsWorkersIsPlannedAgainBeforeEachTry` and `TestAJobWhoseWorkersAreKilledGoesOnWithLessOfTheirMemory`. Those kill no worker. The jobs in [test/memory](../test/memory/testdata) would, and `make memory` runs them.
