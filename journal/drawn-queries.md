# Drawn queries that do not fit

## The problem

The generator's tables have at most 40 rows. All are broadcast, so a job on them never spills, and hardly meets a set of buckets or a sampled sort.

| Option | Why not, or why |
|---|---|
| Tell the planner of a few kilobytes of room | It never plans for under 1 MiB, so that needs a hook in the product |
| Inflate the estimates | It needs a hook too, and no set would really be denied memory |
| More rows of the same few values | A join of three tables on 4 values has trillions of rows |
| 30,000 rows whose further values are rare or NULL, on workers with 1 MiB for their sets | Chosen. A query is left out if DuckDB makes a million rows on the way, or takes 2 s |

Of the first 575 jobs, 161 spilled and 121 lost a worker. At 32 MiB a worker had no room for DuckDB's pages, so it has 34, and the files have small row groups.

## What it found

About 1,600 jobs gave no wrong answer. Two differences were the comparison's own: it sorted floats by six places, and paired those that tied by chance.

Seven jobs failed on an overflow, a bad cast or a division by zero, in a query that DuckDB answers. So did 22 of about 7,400 on small tables.
In those that we read, the bad value seems to be where DuckDB never looks: below `LIMIT 0`, beside an empty side of a join, or in rows of a correlated subquery that no outer
row asks for. The test counts these as failures, so `make drawn-queries` does not pass yet. It has not been run to its end.

In 2 more on small tables, DuckDB's `*` had a `USING` column twice and ours had it once. Each had an anti join with another join on its right,
which makes DuckDB forget a `USING` on its left.

## When a query may fail

The test accepted a failure on the data if DuckDB had one too, with its optimizer or without. So DuckDB's plan was the judge, and it erred both ways.
It skips a side of a join whose other side is empty, and an operand beside one that is all NULL. It also moves a cast ahead of the join that guards it:
of the 11 queries in `TestAMovedExpressionFailsOnNoOtherRows`, none of which may fail, that rule would have excused 9.

| Option | |
|---|---|
| Skip what DuckDB skips | Which side it reads first depends on its estimates. We would have to copy its plans, or hold each error back until its row reaches the output |
| Accept any failure on the data | That hides a condition that was moved too far |
| Draw no value that overflows | So does that |
| **A job may fail only on a value that the query's text computes** | Chosen |

DuckDB now runs each node of the bound tree by itself, without its optimizer. It computes a join's keys for all rows of each side, its condition for all pairs with equal keys,
and every operand that no condition guards. A failure is accepted only if one of those fails. The tree is the one from before our optimizer, so a mistake of the binder's in where it puts a value would pass.

This rule excuses none of the 11. It accepts the three drawn queries that were known to fail: 356/1, 83/9 and 107/12. Our first version had no operands, and blamed 144/8 for `nullif(nullif(c, c), c % c + c)`.
Nothing changes for users: [such a query still fails](bugs/keys-fail-that-duckdb-skips.md).

## All 480 seeds

On small tables each seed has now run to its end: about 19,800 jobs, in three runs on two builds, since the machine was too busy for one. None hung, and none had wrong rows. Four queries failed the test, and pass now.

| Query | Cause | Change |
|---|---|---|
| 458/10, 303/30 | DuckDB forgets a `USING`, so its `*` has that column twice | The generator gives DuckDB another spelling of the inner join |
| 426/36 | The judge left out the operands in an aggregate's `FILTER` | It computes them, and those of an aggregate without one |
| One of seed 472 | A name that two outer queries have was refused as ambiguous in the farther one | The binder looks in the nearer first, and gives the true reason |

With too little memory, 220 seeds ran before time was up. Two showed [a new panic](bugs/computed-hot-key-is-not-spread.md), which is fixed, and the rest passed. So `make drawn-queries` has still not ended as one command.

`make kinds` ran to its end and passed, in 568 s, on the first of those builds.
