# Filling a set by pull, and what late means

**Problem.** A shuffle was an all-to-all, in which each rank pushed its rows. Nobody could finish without every sender, and a sender stood still behind its slowest receiver.
So no work of a shuffle or a build could go to another rank, and the only remedy for a slow worker was to evict it after 12 s.

Unless they say otherwise, figures are of `bench/run shuffle-faults`: 20 million rows on 16 workers at 120 Mbit/s. The machine was shared, with a load of 45 to 450 on 32 cores.
Differences under a second mean nothing. *The model* is the test of `op/shuffle`: 8 ranks with 16 morsels each, in fake time, which take 5.4 s without a fault.

## Push or pull

| Design | |
|---|---|
| Push, with a second sender for a late one | The receiver must drop doubles, somebody must tell the second sender whom to send to, and a bucket that moves needs every sender to send again. Not built |
| **Pull** | One request, "this morsel, these buckets, from this piece", serves the first fetch, a second maker, a second server and a leftover round. The fetcher's cursor makes it exactly once |

What a maker keeps is only a cache. Each request carries a hash of the pieces so far, so a second maker that would cut the morsel differently fails the step and cannot double a row.
A morsel's counts travel with its last piece to one bucket, since its maker may die after it was fetched. `--exchange store` still pushes the same pieces, because a request there would cost two objects.

| Without faults, in turn | Push (af20621a) | Pull |
|---|---|---|
| Seconds | 13.1, 13.0, 17.4 | 12.3, 12.9, 13.2 |
| Reads of the store | 538 | 706, since each morsel has its own |
| No cap on links, 16 workers: seconds; CPU | 3.4, 2.5; 31, 25 | 2.9, 2.3; 27, 25 |
| 2 workers: seconds; peak MiB | 5.4, 3.4; 1,650 | 4.4, 4.0; 1,900, since a maker runs ahead |
| 128 workers: seconds; frames | 9.1, 10.4; 37,000 | 7.1, 7.3; 77,000 |

We had feared that a round trip for each page would leave links idle. It did not, though we tried no long round trips.

## What late means

A request is late if its rank is missing, or if two thirds of its siblings are answered and it has waited twice as long as they did, and longer by half a second and by what a second copy would take.

- **Waits for pages add up, and the time between them does not count.** A link at a tenth of its rate can answer each page just in time, and a fetcher whose own output stalls must blame nobody.
  Waiting is counted in ticks of one timer, so a paused asker does not wake to find everybody late.
- **Siblings are the nth morsels of all makers.** With whole shares, "twice as long" would double the round.
- **A maker's next morsel is asked for when most of the last one's siblings are in,** not only when the last one is. In the model, with 0.5 s for a second copy, a slow link costs 0.2 s with that and 5.3 without.
- **The cost of a second copy was missing at first.** Three healthy makers of 16 were late in each clean run, with a first morsel that took 1.4 s where most took 0.5.
  No copy won. The job read 1,311 MB, against 1,265 since. After one death, a second maker that was busy with that became late itself, and so did *its* second maker: 88 MB of copies for the two, and 23 for the dead rank.
  Now even a rank that is known to be late is given that long. In the same change a maker began to go on to its next fill unasked, so we do not know what each gained by itself.
- **A server that has lost a page is not asked for the next,** unless all after it are late too. Without that exception a request could wait for absent ranks while its owner lived. We found that by reading.

## A maker that is out of room

It holds pieces for those who have yet to fetch them, in up to half of its cache. In the model, with room for a tenth of a share:

| It drops the pieces of those behind | Death | Slow link | Slow writer | 7 of 8 begin 2 s late (room for 0.4) |
|---|--:|--:|--:|---|
| Only after 3 s in which they fetch nothing | +2.4 s | +14 s | +57 s | |
| When anybody has waited for 0.5 s | 0 | +0.1 | +0.2 | All rows are read twice |
| **When two thirds have, or after those 3 s** | 0 | +0.2 | +0.7 | Nothing is dropped |

The one that was dropped has every maker read its share again, until it leaves its rows. Rounds are planned so that their pieces about fit, so that should be rare.

**A second reading needs memory that no plan has left.** Workers of 128 MiB peak at 111 to 121 without faults. Under four deaths:

| The cache | Runs in which a worker was killed for its memory | Peak MiB |
|---|---|---|
| A quarter of the memory | 3 of 4 | 127 |
| Less half of that for each second reading | 1 of 3 | 123 |
| **And 16 MiB smaller** | 0 of 6 | 119 |

## What one worker's fault costs

Seconds over a clean run, as the median of three and the worst. Every output was verified. The runs over 6 s fell into minutes when the machine was overloaded: in three of the six, healthy ranks went missing.

| | Early | Half way | Late |
|---|---|---|---|
| A tenth of the link | 4.1 (5.3) | 4.2 (6.6) | 3.9 (5.6) |
| Silent death | 4.0 (5.0) | 3.1 (4.0) | 2.4 (4.6) |
| A tenth of the CPU | 2.1 (3.6) | 2.0 (2.8) | 0.8 (1.3) |
| 30% loss to the store | 3.4 (4.8) | 5.4 (8.4) | 5.8 (10.6) |
| Frozen | 5.7 (6.4) | 4.9 (9.2) | 4.7 (7.0) |
| No store | 4.7 (5.1) | 5.4 (6.1) | 4.6 (4.7) |

The clean median, 13.7 s, was itself slowed by the load, which flatters these. One quieter turn just before the last fix below gave 2.6 to 5.6 over 12.0.
The rank's buckets are always done again in a leftover round. That took 1.1 s if second makers had its morsels already, and up to 2.8 if not. Two mistakes of ours cost more:

- A late rank stayed away for one round. When a healthy rank with two buckets left them in that round, the slow one got them in the next, alone, so it could not be late: **27 s**. It now stays away while rounds only catch up, and leaving a bucket is priced as work that cannot be shared.
- Its build morsel and one of its probe morsels had the same second maker, which took 1.5 s where the others took 0.7.

## Left open

- With two ranks, nobody is late unless missing: there is no "most".
- A share of one morsel, as at 1,000 ranks, has one second maker, who needs as long as the first.
- The bytes of a second copy are those between ranks. What a second maker reads from the store is not counted.
- A lookup through the store took 3 to 10 s more CPU than before, of 13 to 23, in most pairs of runs. Where we split it, the user time was equal, page faults were 6% more, and system time varied from 4 to 19 s in the old version alone. It needs a quiet machine.
