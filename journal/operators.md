# Reading, matching and writing as operators

**Problem.** One type, the matcher, decoded a batch, paired it and encoded it. So no second lookup, filter or aggregate could come between those. But
the fusion also carried five things that make the output small or cheap, and each crosses a boundary between operators:

| | From | To |
|---|---|---|
| A partner's dictionary is forgotten when a row group ends | writer | pairing |
| A row group ends after a batch that was regrouped | pairing | writer |
| A row group is copied only if each of its rows is given exactly once | writer, pairing | scan |
| The stored chunks, and which column of the output each one is | scan | writer |
| Row groups are encoded side by side, and written in order | scan | writer |

## The options

Only the last was built, so the others have reasons and no figures.

| | |
|---|---|
| `Parts()` and `Read(part, fields, do)`, as in [engine-types](engine-types.md) | The parts are known only once every footer is in, and are other ones for the keys than for all columns. A shuffle's rows have none. Nothing says which goroutine calls, so a picker and an encoder have nowhere to live. None of the five has a place |
| Plain batches, and a fused path when the stage is scan, lookup, write | Two implementations, and a chain of lookups would get the slow one |
| **`Read(want, consumers...)`** | A `Want` travels from the sink to the source, and each operator rewrites it: fields, whether rows may be regrouped, which row groups pass whole. A `Consumer` is one goroutine's way back, and each operator wraps it |

Within that:

- **Rejected rows stay in the batch,** with a list of them. Removing them would copy every column just before the lookup copies it again. The filter runs once: the last reading says
  `Again`, and goes by what the reading of the keys found.
- **A projection copies nothing.** It passes the columns on in another order. A full join's key is a cast in a projection: of the probe key where there is a probe row, and of the build key in the stage that has none.
- **A second lookup finds its rows by offset.** The first keeps, for every 1,024 rows of its input, how many it gives before them. That is computed only if a later lookup asks. Reading the second key picks only that column of the first's partners.
- **Outcomes are counted once,** when the answers are in. That pass also replaces each key's number with the one to match, so later readings only read.
- **Padding counts towards a batch's size.** The matcher paired build rows with a probe row of NULLs, and measured that. A projection adds its NULLs after the batch is cut,
  and 16,384 rows of 5,000 such columns would take 700 MB. So a `Want` says how many bytes are added to each row.

## What it costs

We put the operators into the old executor in place of its matcher, so that nothing else differed, and fixed the seed. The join's tests passed with that.
Then one worker joined 6 million rows with 0.9 million on one thread, seven times in turn, on a busy machine. User CPU seconds of the whole job, as median (least to most):

| | Matcher | Operators | Output bytes | Peak MiB, before and after |
|---|--:|--:|--:|--:|
| `nightly`, lookup | 2.78 (2.71 to 3.13) | 2.68 (2.44 to 2.79) | 346,261,301 | 491, 505 |
| the same, in any order | 3.31 (3.12 to 3.44) | 3.20 (3.01 to 3.30) | 297,906,710 | 484, 482 |
| the same, a full join | 3.02 (2.41 to 3.30) | 2.91 (2.61 to 3.12) | 395,114,936 | 586, 583 |
| `nightly`, shuffle | 3.37 (3.04 to 3.79) | 3.42 (2.75 to 3.53) | 296,536,650 | 643, 632 |
| `annotated`, lookup | 4.64 (4.22 to 4.88) | 4.66 (4.27 to 4.95) | 342,109,003 | 590, 593 |
| `alleles`, lookup | 2.19 (1.94 to 2.51) | 2.07 (1.93 to 2.41) | 31,768,349 | 449, 447 |

In each row, all 14 outputs had the same hash. The differences in time are within the noise.

The whole engine is not free. On 16 workers, a lookup of 24 million rows took 19.4 s of user CPU (18.7 to 21.3) against the old executor's 17.6 (16.6 to 18.6), six times in turn.
Profiles of three more runs each, with system time, were level: 28.8 s a run against 29.3, of which pairing and encoding had 9.9 against 10.1.
Their one large new cost is 1.2 s for cutting a partition into buckets and compressing it again, to save it.

## Limits

- A shuffle's rows arrive once, so a lookup that asks other ranks cannot follow one. They must fill a set first.
- A projection also casts rejected rows. Today it casts only after a lookup, which gives none.
