# The planner plans one step at a time, and gives up a step that does not fit

**Problem.** The planner was one struct for one join. It had seven answers to a lack of memory: refuse the job, build again with the measured size, spread keys that are heavy in bytes,
take back the grids' copies, hold the other table, try the smallest waves and then large ones, and shuffle. Each had its counter, and three of them could still end in a failed job.
[Steps](steps.md) need the same planning for any scan, group or sort.

**Design.** A *job* has what lasts: the tables, the spools, how the output is written, and the totals. A *step* has the estimates and the progress of one `flow.Step`. A side that a step lacks is a table
with no rows, so the scheduler gained only two flags: that nothing is decided, and that outcomes need not add up to the rows. A forecast plans made-up steps with the same code.

For a join that fits, nothing changed. The first plan's shares, sizes, time, codec and plain strings were equal before and after in 27 of 27 settings: three workloads, three kinds of join and three platforms.
The same joins in SQL got the same sizes, codec and plain strings in 24. The other three are semi joins on four large workers, whose keys are broadcast.

## What is left of the fallbacks

| What did not fit | What happens |
|---|---|
| A set | The step is given up, and flow divides it |
| A set that would fit, had a low estimate not given its room to buffers, or had no rank been away | The step runs again with the measured size, or with all ranks |
| A wave | Waves get an eighth of its rows |
| The 64th part of a round, or one key's partners | The remaining rows are shuffled. If the step cannot do that, or its set has outgrown its estimate, it is given up |

The second row could go too. But a filter whose sample is wrong would then spill both tables and lose their order, though they fit. It costs one variable for each cause.

Giving up in place of the shuffle would be one rule fewer. But a division by hash halves the table and not the key, so it takes several, each of which writes the probe rows again. The shuffle loses no work.
At first it was taken in every case. Then a lookup with a heavy key and a row of 9 MB, which large waves had saved, would fail, since a shuffle cannot carry that row. Its set had taken the waves' room, and smaller sets give that back.

A bound on a wave's rows replaced a count of failures. With the count, the last try had 64 waves however small the round, so a round that outlasted its workers could not be shortened, and a rule was needed to end that try.
With a bound, half the round has half the waves.

**What was lost.** A key that is heavy in bytes, or one that the pilot sample misses, used to be spread in one more build, and the order was kept. It now spills both tables. So does a join whose sample took the larger table for the smaller.
One key of 64 rows of 200 KiB among 40,000 rows took three divisions while only rows made a part lopsided. Bytes now do too.

**Files.** A step can be given up after it has written some, when a rank missed the build or the job is resumed on less memory. A plan could discard the last round's files or all. It can now spare the first rounds, whose spools and files stay valid.
Beginning the whole query anew would have needed no change to the log, but costs hours in a long job.

## An independent review: the order is worth three fallbacks

The release before kept a lookup's order in three cases that now lost it, with status 0: a build key that is heavy in bytes and that no probe row has, a sample that took the larger table for the smaller,
and a heavy key beside a set that had outgrown its estimate. The tests of all three had been changed to expect a spill. In each the tables fit, so `order.go` has those remedies again, in about 250 lines with the weighing of keys.
They are tried only by a plain lookup that has an order to lose, and each ends in a spill, not in a failure. A shuffle, and any step on spilled rows, spills at once.

One rule in their place would be to number the probe rows, spill, and sort the output by that number. We did not build it. It sends the output through the store and the mesh once more, and a row that only a lookup can carry would fail the job.

## Figures

60 million rows with 9 million, of `nightly`, on 10 workers at 40 Mbit/s. The store was a directory, so spilled bytes crossed no capped link. These are single runs on a machine with a load over 100.

| Memory | Rounds | Seconds | Spilled |
|---|--:|--:|--:|
| 1 GiB | 1 | 27 | |
| 128 MiB | 10 | 36, and about 55 in a second run | 3.1 GB |
| 128 MiB, and lives of 30 s | 10 | 36 | 3.1 GB |

Through S3 the price is higher, and misses the goal of twice the time. Half of that job on 5 workers at 160 Mbit/s took 42 s with 1 GiB, 122 s with 128 MiB, and 126 s if those lived for 23 s. The dry run said 52 s.
Spilling the larger table took 33 s, where its bytes need 14 s each way. So downloads and uploads seem hardly to overlap in so little memory. The load was 150, and the cause was not isolated. [Later runs](spilling-reviewed.md#figures) met the goal.

On the directory, the dry run first said 75 s in 26 rounds, since it took a part's keys to be drawn evenly. A part has its share of the pilot sample's keys, with all their repeats. With that it says 40 s in 10 rounds, and 3.1 GB.

The time left first went by one ratio of real to modelled time. The spilling steps took three times what was modelled, and the joins less, so it said 6 minutes when 26 s were left. Each kind of step now has its own ratio, and
it said 39 s when 46 were left.

A plan's state drops each table and spool that has been read, and has the row groups of only the part at hand. The eight joins' log entries had 137 to 144 kB each. They list that part's row groups, of which
each sink writes one whenever its buffer is full. So their sum grows as the spool's footers do, with the parts times the bytes.
