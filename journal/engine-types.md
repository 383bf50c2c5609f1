# The engine's layout and types

**Problem.** A rank is a partition, a share of the rows and an output file at once. So one slow link adds 12 s to a job of 11, a job needs exactly
its number of workers, and there is room for only two tables. Spilling and SQL will both build on whatever replaces that, so its
folders and types come first, by themselves. The join still runs on `join/internal/planner` and `exec`. Both go in the change that moves it over.

## What moved

| To | What | Why there |
|---|---|---|
| `internal/data` | `columnar`, `parquet`, `hive`, `table`, `arrow`, `where`, `huge` | They know files and values, and nothing of a query. A program's reader needs `table`, which `join/internal` hid |
| `internal/engine` | `key`, `index`, `skew`, `split`, `cardinality`, `op/scan` | The new engine keeps them |

`where` stays below `table`, which prunes partitions with it, until the SQL grammar takes its place. The move was one commit with no change but paths,
made before any other work began, so that nobody had to merge across it.

## The types

| Package | Settles |
|---|---|
| `plan` | A `Query` is tables, sets of buckets and stages. It names no rank |
| `schedule` | Who serves a bucket, in what order; which copies count, and what remains |
| `op` | `Source`, `Operator`, `Sink`, and the `Rows` that pass between them |
| `run` | The driver of one rank's morsels through a stage |
| `memory` | The pool, and reservations |

We had meant `run` to hold the pool and the interfaces too. But `run` must make operators from a plan, so it imports them, and they need both. Hence two more packages.

Every join is two to four stages. `B` is the build table and `P` the probe table.

    lookup     scan B -> fill 0        scan P -> lookup 0 -> project -> write
    shuffle    scan B -> fill 0        scan P -> fill 1        load 1 -> lookup 0 -> project -> write
    and, if the output has build rows by themselves:           load 0, only those -> project -> write

A shuffle needs no operator of its own: with equally many buckets in both sets, its lookup finds every key in a bucket that the same rank owns.
Spilled probe rows are the same shape, as a set that is saved. A `GROUP BY` is a `Fill` that combines, and a `Load` followed by an aggregate.

## Rows are a view, and not a stream of pushed batches

A lookup must see all of a wave's keys before it can give a row. In a pipeline that pushes batches, as DuckDB's does, it would hold the wave decoded meanwhile.
Today's lookup holds it compressed and reads the keys twice. We measured both on 6 million rows of `nightly`, 267 MB, in a new process each time,
three times in turn on a busy machine:

| | CPU, ms | More memory, MB |
|---|--:|--:|
| Decode once, and keep nothing | 243 to 286 | 49 |
| **Keys, then all columns** | 290 to 326 | 56 |
| Keys four times, as a chain of four lookups would, then all | 410 to 489 | 71 |
| Decode once, and hold the batches | 507 to 535 | 492 |

We had guessed that holding would save CPU and cost memory. It costs both, since [fresh memory](fresh-memory.md) is dear. Later waves could reuse that memory, and
the compressed input could go sooner, but it would still be 1.8 times the input's size. So `op.Rows` can be read any number of times, by chosen fields and in parts. An operator does its waiting in `Apply`
and returns a view. The next lookup of a chain then reads only its own key through the one before, and a part that passes through unchanged can be copied as it is stored.

## Only the newest morsel waits for memory

A morsel that waits while it holds memory can deadlock with a later one, which cannot be written before it. The driver prepares one morsel at a time, and only that one may wait.
All earlier ones need nothing more, so they end. A sink has another pool, and spills if it is denied. Today's waves keep the same rule, and they and the fetcher use this pool.

## Which copies count

A file for each morsel is too many, since a worker has 3.5 writes a second. So a `Copy` is a run of morsels that counts whole or not at all, and copies may overlap in part.

| Rule | |
|---|---|
| The first to be reported counts | The choice would depend on timing, and one helper's sixteenth could void a whole share that came a moment later |
| The longest counts | A share of 100 rows would beat helpers that did those and 50 more of its neighbour |
| **The set without overlap that leaves the least** | Weighted interval scheduling, 20 lines. It depends only on the set of copies, so a coordinator that takes over chooses the same |

A test compares it with all subsets, for 3,000 drawn cases.

## Who serves a bucket

The number of buckets is fixed for the job, and the number of ranks only for a round. A rank owns neighbouring buckets, so after a change of size it loads one range of each
saved object that has some: two objects, unless the job has shrunk. With 16 buckets a rank, a key has the owner that it has today.

| Second server | |
|---|---|
| The next rank | It would load a whole partition, 37 MB and half a second, and then answer twice as much |
| By a hash of the bucket | Two of one owner's 16 buckets meet on one rank in 11% of cases at 1,000 ranks, and nearly always at 16 |
| The next 16 ranks | A machine that holds neighbouring ranks takes both servers with it |
| **Evenly spaced over all other ranks** | Each loads one bucket. The order goes on through every rank, so there is always another to ask |

## Left open, since only a run can decide

- **Match flags.** Flags are only ever set, and those of a copy that lost are true all the same, so any servers' flags can be merged. What is open is who keeps them safe. A copy can name the servers that
  answered it, and count only if their flags were saved. Or each answer can carry its row's number in the bucket, and the asker saves those: about 2.5 MB a rank for the main job, but a further exchange to merge them.
- **Heavy keys.** `skew.Grid` still names ranks. It must name buckets, and then belongs in `plan.Set`.
- **Keys and filters** are fields and text, until there is a type for expressions.
- **What the rounds must gain:** a request with its reply, loading a range of another rank's checkpoint, and a plan that says which of the last round's files are dropped.

## An independent review

It found one bug. Each operator had a reservation of its own, so a morsel that needed 3 bytes of a pool of 2, one at a time, waited for ever for itself. A morsel now has one reservation, and gets `ErrTooLarge`:
`TestAMorselDoesNotWaitForMemoryThatItHoldsItself`. For the same reason the morsels' pool must be theirs alone. A sink that shared it would also be denied whenever a morsel waits, which is most of the time.

These doubts come from reading. The first three changed the types, as the last section says.

- **Spilling has no place yet.** A lookup that puts off some of a morsel's rows has two outputs, but `Apply` returns one, a stage has one sink, and `Lookup` names no set for the rest. So `Needs` cannot see the stage that reads them.
  `Set.Saved` is fixed before the first round, while a spill is decided by bucket and at run time. A `Query` also cannot say that a lookup has given way to a shuffle, as today's does.
- **`Count` decides too late for a `Fill`.** It chooses when all copies are known, but the rows of both copies of a slow sender's morsel have by then reached their buckets, perhaps in the round that looks them up.
  A bucket must keep its rows by morsel, take each range once, and order them by it. That also makes a `Load` give the same rows on any rank, which `op` demands and nothing provides. Copies must then cut a `Fill`'s morsels alike.
- **A bucket is the smallest morsel of a `Load`.** A heavy key's bucket cannot be split or shared, and is `ErrTooLarge` if it does not fit. Its units could be rows, once the set's sizes are logged.
- **Match flags belong to a set,** and are by key. Two joins that look up one set would mix theirs. A condition besides the key, as in `ON a.k = b.k AND a.x < b.x`, needs them by row, and set only after the asker has tested it.
- **Rows are read many times,** so an operator must count, and set flags, in `Apply` and never in `Read`.
- **`Run` cannot interrupt its `morsels`.** An iterator that waits for work keeps `Run` from returning the sink's error. One that never waits is safe.
- **JSON changes a name that is not UTF-8,** so `Table.URL`, `Scan.Where` and `Write.PartitionBy` need the escaping that the log gives other names.

## What the review changed

- **A lookup names a set for the rows that it puts off,** `Lookup.Later`, and the operator is made with a sink for them. A later stage loads that set, and repeats the stage from that lookup on. If nothing was put off, it has no work.
  The same serves a lookup that gives way to a shuffle: it puts off all its rows. In a chain, both the first stage and such a later one may put rows off at the next lookup, so several stages may now fill one set. `UNION ALL` needs that too.
- **A `Fill` needs no choice among copies.** A bucket takes each morsel once and keeps them in order, so such a morsel is never cut anew. `Count` is for files and for rows that are put off, which depend on the asker.
- **A `Load`'s unit is a slice,** a 65,536th of a bucket's rows. Rows as units would have needed the buckets' sizes before the round, which a shuffle that joins as it arrives does not have.

Match flags stay with the set, since a stage and the one that finishes its spilled rows must share them. Two outer joins with one table need a set each. Flags by row are left for SQL's further conditions.

An independent review deleted `Query.Needs`, `Query.Units`, `Slices` and `Lookup.Later`, which the join on the engine turned out not to use.
