# Fault runs for a join that goes on without its workers

**Problem.** On the new engine 32 fixed fault runs failed, none with a wrong output. Four showed bugs. The others required what the design removes: waiting for the quota, milestones, a redone round, an evicted straggler.

## Holding a job

A script that must act before its job ends had the lab freeze one worker at a full quota. A join now closes that rank and finishes, so such scripts passed only by being quick.

| Option | |
|---|---|
| Stall the store | Half of the runs use a directory |
| Freeze the coordinator | Another takes over |
| Exchange through the store, which needs every rank | Tests another path than the default one |
| **Freeze every worker, and those that are admitted later** | Six runs that use a hold pass with `-lag 6s` |

## What is required now

Each run keeps its faults. Where the old behaviour still exists, its assertion moved with it: waiting for the quota to `*-through-the-store`, and the eleven milestone stories to a small program, at 2 to 7 s each.

"One leftover round, if and only if a rank left rows" no longer holds: lost match flags cost a round though nobody left, and a worker that dies as its round is saved gets work in the next.
So each leftover round must follow a fault or an eviction by at most two rounds.

Five runs stalled one rank's output to keep a round open until finished ranks replayed it. That rank now leaves its rows, or its successor does, and needs no replay: under load two of them saw none.
They stall half of the ranks now, since none is late while more than a third are unfinished.

## What they found

| Bug | Found by |
|---|---|
| [A stalled upload never made a rank late](bugs/stalled-upload-never-makes-a-rank-late.md) | An old run |
| [The mesh was never noted](bugs/mesh-is-never-noted-after-an-early-death.md) | Two old runs, since every fault must be injected |
| [Rollbacks were counted anew](bugs/a-leftover-round-resets-the-count-of-rollbacks.md) | An old run, by shuffle and under load |
| [Two ranks waited for each other for ever](bugs/two-ranks-without-a-way-wait-for-each-other.md) | A new run. A program with the same faults had passed, since its ranks send nothing |
| [A fill outlasted its step](bugs/a-fill-through-the-store-outlasts-its-step.md) | An old run, by the rule *barrier* |
| [A rank that had rested was never late](bugs/a-rank-that-has-rested-is-never-late.md) | A new run |

## Leaving a short round

At a load average of 400, a healthy rank left its rows in a leftover round when it was 0.6 s behind the others, which took 2.5 s. It reckoned with the model's 0.5 s for another round, and that took 4.2 s.
A round that the planner finds short is mostly what any round costs. So in such a round, another is now expected to take as long as this one took the others. The gain was not measured.
