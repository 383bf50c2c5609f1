# Wide rows kill small workers that fill a set by pull

**Found** by an independent review. A shuffle runs on 16 workers of 128 MiB. The build table has 200,000 rows, of which 4,000 under 200 keys have about 70 kB each, and up to 600.
Workers are killed for their memory in the build, and the job mostly fails. The review's case passes if one of four tries finishes, so it had passed on an earlier commit of the engine.

| Build | Runs | Kills in each | Finished |
|---|--:|---|--:|
| `af20621`, before the engine | 3 | None | 3 |
| The engine | 6 | None once, otherwise 11 to 20 | 2 |
| With `--exchange store` | 3 | None | 3 |
| Without second makers | 4 | 7 to 21 | 4 |
| With a quarter of the cache | 4 | 10 to 17 | 0 |

The first two ran side by side in part, so load is not the cause. Second makers and the cache were wrong guesses. So were the replies that a maker joins for all its fetchers at once: they came to 2 MiB.

The same review found a panic of second servers that are short of room, in 5 runs of 25, and a join through the store that one lossy worker held for over 300 s, in 1 of 34. After `ba05430` and `1f93b00`, 150 and 51 such runs were exact.

## The cause, and how it was closed

Each worker wrote a heap profile whenever its live heap reached a new peak. The fullest had 48 MiB of tables, where one has 24, and up to 29 MiB of pieces in a cache of 16. So the last round's were still there, though none of its goroutines was.

A worker keeps its last checkpoint until it has made the next, to send it to a new coordinator. That is a pointer into the `Round`, which has the handler given to `Serve`, which reaches all that the step held. A second build thus ran beside the first one's table and cache. Through the store nothing is served, so nothing was pinned. **A round now drops its handler when it ends.**

| Build | Runs | Kills in each | Highest peak in each run, MiB |
|---|--:|---|---|
| Before | 3 | 9 to 15 | |
| Collecting garbage before a large array is made | 3 | None once, 8 and 14 | |
| That, and smaller buffers | 3 | 9 to 17 | |
| The handler is dropped | 6 | None | 104 to 121 |
| That, and collecting first | 6 | None | 107 to 125 |
| All three | 6 | None | 108 to 115 |

Collecting first came from a wrong guess, that the second table was garbage. It gains nothing and was not kept. Those builds also let go of a last round's useless tables before they made new ones. That stays, though it was not measured alone.

The smaller buffers stay for their slack. New workers, which had no last round, also reached a live heap of 93 MiB where 85 is meant. Outboxes were 20 of that: two for their own morsels, and two for a late rank's. `Sizes.Pending` is now 1 MiB at 128 MiB, where it was up to 5.3, and is unchanged from 336 MiB on. Its cost in speed to small workers was not measured.

`TestWhatAHandlerHeldIsFreeInTheNextRound` fails without the fix, and `TestNoWorkerIsKilledForItsMemory` has these tables.
