# Rounds for workers that spend half of their lives loading

**Problem.** `bench/run lives` joins 20M rows with 3M wide, nested ones on 32 workers at 8 Mbit/s. Its side `all` has lives of 60 s, 2% of requests answered 503, and
a stall of the store for 25 s. `lives-small` has 8 workers, and a third of each one's rows, life and stall. The goal is four times the clean time.
On a first form of the small case, [the one factor](short-lives.md) never finished the build. Rounds shrank to a few hundred rows and still took a whole life. With `all` the job failed, and asked for 486 more lives.

| Cause | Now |
|---|---|
| A new worker loaded every earlier build round in order to add one more | It needs only their size, which the planner hands on. If its partition overflows, it loads them to weigh their keys |
| Loading counted as slowness, and 70% of a life left nothing beside a load of 60% | Workers time their loading, and a round gets 75% of what is left |
| DuckDB writes a column of a row group as one page, so a slice costs all bytes before it | The wait for the first row counts as loading |
| A slice that crossed into a second row group paid for both: 55 s against 30 | A slice of build rows stops at the edge |
| An overrun cut the round to a quarter, and with a fixed cost it grew back by a tenth a round | It is halved, and the next round is sized from that try alone |
| Rounds between 70% and 87% of a life shrank for ever, and never failed the job | The job fails by how far they have shrunk |
| A worker was replaced as slow in most rounds, and the others died before its replacement had caught up | Nobody is, in a round planned for over half a life |
| Checkpoints were loaded side by side, and the slowest rank needed up to 15 s to the median's 8 | One after another: mostly 9.5 to 11.5 s |

The machine's load average was 50 to 130. Each figure is one run on a new seed, and each output was verified.

| Case | Clean | `all` | Times |
|---|---|---|---|
| `lives-small`, with row groups twice as large and checkpoints side by side | 49 s | 317 | 6.4 |
| `lives-small`, before slices stopped at the edge | 48 | 154, 159 | 3.2, 3.3 |
| `lives`, likewise | 234 | 787 | 3.4 |
| `lives`, with the slices of both tables stopping at the edge | not run again | 519 | 2.2 |
| `lives`, as it is now | not run again | 504 | 2.2 |

**`lives-groups` is not met, as far as we know.** Its row groups have 41 MB, which take three quarters of a life to read. It is clean in 284 s, and was still building
when we stopped it after 550, before slices stopped at the edge. Giving out row groups whole, so that all ranks are equally deep in theirs, is untried.

## Wrong guesses

- With loading taken off, a quick round seemed to allow one four times as large, which overran. Its reading had been hidden in the loading. The factor now falls below 1 only slowly, or [as far as the whole round shows to be safe](bugs/rounds-that-are-mostly-loading.md).
- Counting every round over its aim towards failing would have failed long jobs by chance, since half of all rounds are.
- Stopping at the edge made the planner overrun in its own tests, until it timed a round against the rows that it had really given out.
