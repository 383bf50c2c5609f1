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

The first two ran side by side in part, so load is not the cause. Second makers and the cache were wrong guesses. One that was not tried: a maker copies pieces into a reply for every fetcher at once, and no budget counts those.

The same review found a panic of second servers that are short of room, in 5 runs of 25, and a join through the store that one lossy worker held for over 300 s, in 1 of 34. After `ba05430` and `1f93b00`, 150 and 51 such runs were exact.
