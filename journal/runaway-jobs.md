# Runaway jobs

`--on chrom` gave 1.7 trillion rows from 24 million and ran until the disk was full, after a dry run that said "about 1.5 s".
The planner draws a pilot sample of each table's keys anyway, so an estimate from those costs a run no request.

## The estimate

The textbook counts the pairs in two samples and divides by both sampling rates. That is right for independent samples, and ours are eight windows at
the same places in each table. So we count a key as common only if it was drawn in rows far apart. Any other has the rows that were seen, and what
Good and Turing expect outside the sample. These are estimates over the truth, on the made-up tables of `internal/cardinality`'s test:

| Keys | Textbook | Ours |
|---|---|---|
| 24 values, in no order | 1.00 | 1.00 |
| A million values a thousand times, on both sides | 1.00 | 0.95 |
| A hundredth of the rows have a partner | 1.00 | 1.00 |
| Skewed against unique, with the hot keys first in their file | 1,730 | 1.00 |
| Unique, and sorted alike | 3,810 | 1.00 |
| 24 values, sorted alike | 3.0 | 3.0 |
| The same, but the windows fall on different values | 0 | 3.1 |

The textbook would have refused the fourth and the fifth, which are ordinary joins, and let the last run. Ours is still three times too high where eight windows see 8 of 24 values.
It is also too high where every file of both tables begins with the same keys, as daily snapshots do. The refusal names the flag that allows the job.

## Refusing, and stopping

An estimate may be low: a key can repeat where no window is. And `--max-rows` is exact, which no estimate is. So the job is refused for a limit that was given only if a
much lower figure is above it too, and the coordinator enforces both limits as the job runs.

| Where rows could be counted | Why not |
|---|---|
| By the planner, between rounds | A round is sized by the estimate, so if that is wrong the one round fills the disk |
| By each rank, against the whole limit | A thousand ranks would write a thousand times the limit |
| In heartbeats, added up by the coordinator | Chosen. It is one more number, and serves any program |

The limits are settings of the job, like its memory, and not arguments of the join. As arguments they would have been a part of what the job is, and raising one would have thrown its saved rounds away.

`--workers auto` still goes by the footers unless a filter or a limit is given, so that a plain run does not draw the sample twice. We first left limits out of that: a job of 24 billion rows
that had been allowed got one worker.
