# The store's requests, with and without a fault

**Problem.** A clean slice made 47 to 55 requests a worker, against 32 to 37 before the redesign. Five silent deaths half way added 16 s to it, but only 2 to 5 s to `bench/run faults`, whose store has no limit.
The slice has 16 thousandths of a prefix's reads, which is 88 a second. That run made 3,646 reads, and a clean one 560.

## Wrong guesses

- **Needless second copies.** In three clean runs with a flat link, workers exchanged 104.4 MB each, and no second copy won. The one run with the burst took a leftover round, because a rank left its rows as late. We did not find out why.
- **Second makers, which read a morsel without fetching it ahead.** A log of every read showed that they made few.

## What the log showed

| Cause | Reads | Now |
|---|---|---|
| Each morsel fetched its file's footer again | One more for every morsel | A worker reads a footer once |
| A saved bucket of 2.3 MB was read like a checkpoint, in ranges of 256 KiB, two at a time | 128 for a partition, and 1,361 in the round with five deaths | A range lasts at least 50 ms on the link, so a bucket is one read |

Slow links keep their small ranges, and so do links whose rate is not known.

## Before these changes

One run each on a quiet machine, in seconds more than the clean run before it:

| Fault of `slice-faults` | Seconds | Of which the leftover round | Reads |
|---|--:|--:|--:|
| `death-late` | 2.5 | 2.5 | 800 |
| `link-late` | 3.1 | 3.8 | 1,350 |
| `4links-early` | 4.7 | 3.4 | 948 |
| `5deaths-half` | 16.2 | 3.6 | 3,646 |

## After them

One run each on a busy machine, so trust the counts more than the seconds:

| | Before | After |
|---|--:|--:|
| Clean: reads. It loads no bucket, so this is the footers alone | 555 | 404 |
| `5deaths-half`: reads | 3,382 | 849 |
| Reads of saved buckets in its first round, without retries. This is the ranges alone, against another run | 1,605 | 200 |
| Seconds more than clean | 14.6 | 2.4 |

That clean run was slow, and the leftover round alone took 4.6 s. So expect about 6 s on a quiet machine.

## Not tried

- One request for neighbouring morsels of the build table. A share of the slice has about five, and one of the full job has one.
- Putting an object's head in the note that posts it, which would halve a second server's reads.
- In `faults`, a link that slows during the build moves its end from 2.5 s to 5.6, and the leftover round after three to five faults takes 3.4 to 5.6 s. Both were seen on a busy machine.
