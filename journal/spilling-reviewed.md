# An independent review of spilling

**Method.** Real processes joined tables that do not fit, by every kind, on 2 to 4 workers of 64 MiB, which is the least that a job may have. Keys were 160 bytes long, so that
a semi join spills too, and several had a tenth of a table each. Filters, partitions, the plan, the exchange, the store and the faults were drawn. Some jobs were
killed twice and resumed on other numbers and sizes of workers, and some had their spools damaged. These are `spilled-*` in test/faults.

No row or count was ever wrong. But all of the first six jobs failed, since their workers were killed for their memory.

## Why workers were killed

| Cause | How we knew | Change | By itself |
|---|---|---|---|
| Every buffer was a fraction of the whole memory. At 64 MiB those add up to more than the heap of 30 | Heap profiles had 31 to 34 MB in twenty places | Below 128 MiB they are fractions of what lies above 48. One part is uploaded at a time, and the codec is Snappy | Two jobs that had failed after 14 and 20 kills had none, and peaks of 52 and 51 MiB. The test still failed |
| The whole executable was resident | Workers of the test had 40 MiB of file pages, and the same build by hand 27. Ten bytes read of a file cost 640 KiB after `cp`, and 20 MiB if it had been written in one call, which gives the page cache folios of 2 MiB | A worker splits its mappings into stripes, and gives back its code as well as its constants | All six passed. Giving back the code had gained 3 MiB |
| A set of keys alone reserved room for rows | At 128 MiB an anti join had two empty stores of 10 MB | It reserves none | Not measured apart |

The second would not kill a worker on Lambda, which can drop clean pages. It did in the lab, where every job on one machine runs. We left the lab's measure as it is.

One guess was wrong: that the 32 cores of a lab's worker, each with its own spans, were what the test added. The same build with the same cores passed by hand.

## Other findings

**Too many files** failed a job. It is now one more shortage: the step is given up, and flow puts a sort by the partition columns above all that the output lacks. Planning more rounds was the other option. It
would have made 800,000 tiny files of the job that first showed this.

**One key's partners** that fit no wave were divided by hash, which cannot part them. They are now cut by rows as soon as they are in a spool. Drawing that shortage in flow's model
found that a set which is estimated to be empty counted as no set, so another was never moved out of its step.

**The time left** said 5 min 58 s when 2 min 7 s were left. The pilot sample lasted only for the first plan, and one build round of 3 s set the ratio of real to modelled time for eight joins.
The job now keeps the sample, and the model counts as right about a tenth of what it is asked for.

**A handover** loads only its rank's buckets of the part at hand, and nothing in a round that spills or builds. That needed no change.

**A step without waves** left their room unused. Its spool now has it, which took a join in about 60 parts from 24,967 reads to 16,034, or else its combiner, with which
100,000 groups of 18 million rows spill 7.4 million partial rows on three workers of 128 MiB, and not 13.2.

## What held

After these changes the six jobs and 24 more on new seeds were exact, with no kill and nothing left in the store. With tables of ten times the workers' memory, a left join that was resumed twice and an anti join were too,
in 258 and 153 rounds. A right and a full join had lost no worker for its memory when we stopped them, after 17 minutes and over 400 rounds each. An inner join was refused for a footer of thousands of row groups, which is a stated limit, so
the test's largest files now have fewer.

## Figures

Single runs, on a machine with a load of 100 to 400. Links were the limit, and the store had no waits unless it says so.

| Job | With room, s | Spilled, s | Ratio |
|---|--:|--:|--:|
| 32M x 32M rows on 2 workers at 320 Mbit/s, with 10 GiB and 128 MiB. The smaller table is ten times the latter's memory | 100 | 185 | 1.85 |
| 18M x 2.7M on 3 at 160 Mbit/s, with 1 GiB and 128 MiB | 33 | 56 | 1.70 |
| 60M x 9M on 10 at 40 Mbit/s, likewise | 150 | 212 | 1.41 |
| The same with lives of 90 s, for which the dry run said 201 | | 222 | |

The last three ran before the changes above. The runs with room are not at their links' limit: in the third a worker sends about 410 MB, which need 82 s. 767092a9 is no faster on the second. Were that mended, these ratios would pass two.

`bench/run ten-shares` ran with an eighth of its rows, memory and link, under the model of S3. The plain share took 10.4 s, ten shares 93.3 s, and with a quarter of the memory 132 s.

## Left as it is

- Partial groups are merged only when they are loaded, so many groups in no order spill though the groups themselves would fit.
- A table that just fails to fit is spilled whole. Reading the probe table once for each piece would save its upload, but not for a join that counts the rows without a partner, as `lockstep join` does: each piece must pass those on.
- A key that is cut into pieces reads its part's probe rows again for each. With hundreds of parts on workers of 64 MiB, a read is a few KB.
