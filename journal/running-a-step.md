# How a worker runs a step

The worker knew one shape: a scan straight into a set, and a scan whose first operator was the only lookup. A [step](steps.md) may have
operators anywhere, several sets, or none. Four things had to be decided. All times are from a 32-core machine with a load of 100 to 250
from other work, with the versions taking turns. Only those that a capped link bounds, and CPU times, are worth much.

## A chain of lookups

| Option | What became of it |
|---|---|
| One goroutine takes a wave through all lookups | Built. It is what `--exchange store` does, since every rank must call the collectives in one order |
| A goroutine for each lookup, and one pool | Not built. A wave at the second lookup can wait for memory that a later wave holds, which waits behind it |
| A goroutine and a pool for each lookup | Chosen. A wave waits only for earlier ones |

`examples/night/annotate.sql`, 19 million calls against four catalogues, three of them in buckets, on 8 workers:

| Link | One goroutine | One for each lookup |
|---|---|---|
| 50 Mbit/s | 18.0, 22.6, 20.7 s | 18.6, 18.7, 17.5 s |
| 200 Mbit/s | 10.4, 8.9, 10.8 s | 9.2, 11.6, 8.2 s |

So it gains about a tenth at the median, and lost one pair of three at each rate. That is less than we had guessed: the writing of one wave
already overlapped the lookups of the next. The price is that a lookup cannot use memory that another leaves. The pools are divided by the
most that a wave could need of each, and a wave that is denied is cut smaller, as before.

We feared that a rank which replays a round through the store would lack the answers that hold the next lookup's keys. It gets them
again, so nothing was needed but a test.

## Cores for a fill

A morsel must give the same pieces whoever makes it, so one goroutine makes it. That was enough while a fill only copied rows. With a
filter and a `GROUP BY` in front, it left a worker on one core for most of a query.

Dividing a morsel among cores would need fresh operators for each row group, and each of those would give its own partial groups.
Instead a maker works on up to four of its *morsels* at once, and keeps copies of up to 16 MiB of what each gives until its turn comes.
Package `shuffle` did not change for it, and it works through the store too. TPC-H at scale 10, on 2 workers:

| Query | One morsel at a time | Up to four | User CPU, median |
|---|---|---|---|
| 1 | 3.37, 2.58, 2.44 s | 1.85, 1.14, 1.50 s | 4.2 and 4.0 s |
| 6 | 0.90, 0.95, 1.25 s | 0.69, 0.65, 1.04 s | 1.4 and 1.2 s |
| 18 | 4.86, 3.94, 4.32 s | 4.32, 4.29, 5.02 s | 9.3 and 9.3 s |

Query 18 gains nothing, probably because its morsels give millions of groups, which is more than may wait.

Each morsel gets new operators. A lookup learns the size of its batches from earlier ones, and so a second maker would have cut other pieces.

## Sets that are only loaded

The rows of a `GROUP BY` or an `ORDER BY` go the way of any set, with their place as the hash, so they have second makers, saving and
leftover rounds for nothing. They get no index. The owner divides each piece among its 16 buckets as it comes, which took 5% of query 18's CPU.
Makers could do that in the pass that they make anyway, but their pieces would be a sixteenth of the size, and on 1,000 workers they are small already.

A rank that inherits buckets has ranges that are not adjacent. Its files must count together, so one sink begins a new file, named by its
first bucket, wherever there is a gap.

## Which set did not fit

All sets of a rank count in one pool, and only the sum is tested, so every holder of the rank finds the same. Which set is denied *first*
depends on timing. So an overflow names the set that the round fills, or else the largest. A broadcast is built beside the others, and has a
limit of its own: its estimate, and an even part of what all estimates leave. A maker whose broadcast does not fit refuses its rows, so that nobody waits for them.

Since such a set is now spilled, a rank no longer weighs its keys to find the heavy ones.

## The plain join

24 million rows against 3.6 million on 4 workers took 13.0, 12.9, 12.4 and 13.1 s of user CPU before the worker could do all this, and 12.9, 12.3, 12.9 and 13.2 s after.
