# The large table stays where it is read

Keys first has since given way to [waves](waves.md), and several passes over the answers to [a leftover round](leftover-round.md).

## The problem

A shuffle sends every probe row to its key's owner. For the main job's share at 625 Mbit/s a worker then sent 550 to 580 MB, of
which only 320 were output, and a table sorted by position came out in random order, up to 4.4 times the size that DuckDB
writes. A semi-join sends keys and not rows (Track Join is the same idea, decided key by key). We call ours a *lookup*.

## When to ask

A rank can ask only for keys that it has read. We worked out three schedules on paper, for a link that carries 74 MB/s, and built one.

| Schedule | Messages a pair | On paper | |
|---|--:|--:|---|
| Read the whole share, ask, then write | 3 | 10 s | The link is used one way at a time |
| Waves: read a slice, ask, write, while the next slice is read | 13 for six waves | 7.1 to 7.9 s | Every wave waits for the slowest rank, and a death stalls all |
| **Keys first**: read the key columns alone, ask once, then read everything | 3 | 6.8 s | The key columns are read twice |

Keys first won because Parquet makes it cheap, and because after the answers, which is for three fifths of the round, no rank
depends on another. A small first wave before the rest came to 6.5 s on paper, and only if the keys were not read twice; we did not build it.

Its price is requests. Each row group's keys are a request of their own: 35 a worker for row groups of 8 MiB. That is nothing
for 16 workers, but 1,000 of them would need 6 s of one S3 prefix's 5,500 reads a second. Files with row groups of 64 MiB or
more, as Spark and pyarrow write them, do not have the problem. For small ones, [a cache](share-cache.md) takes over
when the store asks for fewer requests.

## Staying within memory

| What can be too large | What happens | Rejected |
|---|---|---|
| The answers: a key may have millions of rows | The rank holds as many as fit, matches its whole share against them, and goes on with the next. A join is a sum over build rows, so any division is right | Falling back to a shuffle for such keys. It needs a third kind of traffic, and a sample to find the keys |
| The distinct keys | Rounds are sized as if all were distinct. If they are far longer than the sample's, the round is given up and planned smaller | |
| One owner's partition | The survey spreads the key over several owners, and a request goes to each | |

A rank that gives a round up says so in the all-to-all of requests, which every rank hears anyway. A vote by `AllReduce` reads
better, but would put ten hops on every clean run's path.

## The same answer from every incarnation

A replacement must send the bytes that its predecessor sent. An owner stores build rows as they arrive, in an order that differs
each time. Sorting the frames first would have put all of their decoding after the last arrival, so only the index is put in order:
each key's rows by sender.

## No survey for most jobs

A key that is hot in the probe table costs a lookup nothing, so the survey matters only for the build table. The coordinator
draws 262,144 keys from each table while the workers start. If no build key comes twice, the job goes without a survey, and
is one round. A sample from the starts of 16 row groups can miss a key whose rows lie together; then a partition overflows, the
round is given up, and the job goes the long way.

## Regrouping

The shuffle brings a key's rows to one rank, and the lookup does not, so we expected its output to be larger. Each batch of matches is
sorted by partner, and the partners' columns are written as runs. Four workers with the main job's share, 625 Mbit/s, an 8-core test
machine, one run each:

| Rows regrouped together | Output, MB | The round, s |
|---|--:|--:|
| 65,536 | 1,302 | 7.05 |
| **187,000, one row group of the input** | 1,236 | 6.69 |
| 375,000 | 1,217 | 7.41 |
| 750,000 | 1,171 | 7.99 |
| The shuffle plan | 1,142 | 7.45, and 0.39 for the survey |
| The previous version | 1,406 | 10.4 in five rounds |

We had guessed that the largest would win, since the uplink is the limit. But nothing goes up until the first batch is done, and the
last one ends alone. For the same reason two matchers beat five (6.69 against 6.96 s): five finish their first batches together, and late.
Their number now follows from the link's rate.

A table counts as sorted if some column of its first 4,096 rows nearly always moves one way. Its rows are not regrouped, and its row
groups are let out in order. That guess [lost orders](bugs/sorted-by-day-loses-its-order.md), so a lookup no longer regroups at all.

## A wrong guess about branches

Looking up keys waits for memory, so we wrote a loop with no branch that kept the misses by advancing an index. It took 4.0 s where the
plain one took 3.1. The address of each store depended on a load, and we think that this processor lets no later load pass such a store.
Loading into a plain array first, and sifting in a second loop, took 3.2 s for the hash table and halved the next step, from 1.4 s to 0.6.

## Which plan

`auto` compares the bytes that each plan would put on a worker's link. Four workers of an 8-core test machine, 24M rows, 625 Mbit/s and the modelled store,
one run each, in seconds. These runs were not verified; [the benchmarks](../docs/benchmarks.md) have those that were.

| Workload | Lookup | Shuffle | `auto` chose |
|---|--:|--:|---|
| `nightly` | 8.6 | 9.5 | Lookup |
| `nightly` with uniform keys | 11.8 | 12.1 | Lookup |
| `annotated` | 9.9 | 15.5 | Lookup |
| `annotated` on 2,500 samples | 6.1 | 9.3 | Lookup |
| `alleles` | 4.8 | 6.7 | Lookup |
| One key heavy on both sides | 12.1 | 12.9 | Lookup |
| One key on half of the build table | 13.4 | 12.7 | Lookup, wrongly |

We had expected uniform keys to be the shuffle's case, as no key is asked for twice. It is a tie, because a build row is no wider than a probe row.
In the last row the estimate counted the heavy key's rows coming in, but not that the rank which asked must also write them all. It now counts both.
