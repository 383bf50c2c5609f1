# Saving what a round has gained while workers keep dying

**Problem.** One case of steady deaths met its goal of 2.5 times a clean run, but other forms did not. Bursts of deaths took 3.4 times on wide rows, and [a shuffle took five times or more](passes-that-workers-outlast.md).

A fetch needs every morsel of its fill, and a morsel dies with its maker. If workers die faster than a morsel is made again, one is always lacking, and no fetch ends.
Wide rows are slow for the same reason, since `--plan auto` shuffles them.

## Before and after

`bench/run dying` draws 24 joins of 8 to 32 workers, with their deaths: steady, in bursts, of old age, or one worker of 32. A worker lasts one or two clean runs, and 0.4 to 0.9 where it dies of age.
Each figure is a multiple of the clean run. Each night ran once with each version, in a drawn order, five at a time on six cores. Both versions had the faults and the clean time of the new one. Every answer was verified.

| Nights | Median before | Worst before | Median now | Worst now | Over the goal: before, now |
|---|--:|--:|--:|--:|--:|
| Steady (8) | 2.21 | 4.43 | 1.69 | 2.82 | 3, 1 |
| In bursts (8) | 3.74 | 12.65 | 1.96 | 3.79 | 6, 1 |
| Of old age (4) | 1.88 | 2.97 | 1.79 | 2.44 | 1, 0 |
| **All three** (20) | 2.56 | 12.65 | 1.85 | 3.79 | 10, 2 |
| One of 32 workers, for a goal of 1.25 (4) | 1.16 | 1.18 | 1.12 | 1.22 | 0, 0 |

Before is b5983304. **Two nights miss the goal:** bursts on wide rows that are shuffled, at 3.8, and steady deaths in a lookup of wide rows, at 2.8. All gains are in shuffles and in short lives. Lookups under sudden deaths are as they were.
The changes were chosen on these same nights, so others may do worse.

## Options

| Option | Verdict |
|---|---|
| Give the round up, and make passes small | What we had. Each small pass waits for every dead maker again. It stays for rounds that cannot save, and for lives that are far too short |
| Always save morsels | Not built. It doubles a maker's uploads on every night |
| **Save them once an eighth of the workers is lost** | A clean job pays nothing. Fetchers load their part from the store, so that the maker does not send it too |

## What each change gains

Six nights that shuffle, with one change turned off at a time. The figures are geometric means of six runs, or of twelve where it says so.
**Repeats of one night differ by up to a half,** since a death a moment later hits other work. So only the first line is beyond doubt.

| | Mean | Worst |
|---|--:|--:|
| All changes, twelve runs | 2.31 | 2.9 |
| Morsels are not saved | 4.76 | Not ended after 16 |
| A silent worker is not given up sooner after many deaths | 2.76 | 3.8 |
| A successor seals its buckets whole, not by quarters | 2.62 | 3.5 |
| A successor reads its morsels again, where it now leaves them to second makers | 2.59 | 3.6 |
| A slow link has no finer morsels | 2.57 | 3.0 |
| Without the three below, twelve runs | 2.46 | 3.5 |

The last three came from traces of each morsel:

- **Second makers begin before they are asked.** Nobody asks for a probe morsel until the build is in. In one trace three makers died at 2 s, and their probe morsels were begun again at 10.5.
- **Buckets are dealt by quarters.** Each deal waits for every maker. A helper took 11 s for four deals of one bucket, where a successor took 7 for all 16.
- **A helper loads a dead maker's saved morsel itself,** instead of asking a second maker to load it.

A second series, of twelve runs each, gave 2.20 with these three and 2.38 without. With all but the first it gave 2.29, and with only the third 2.53. The third alone gains nothing that we can measure.
We kept it since the worst night took under 2.6 times in seven of nine runs that had the second and the third, and in two of nine that lacked either.

**Sealing each morsel if the round takes over half of a short life** has four nights of its own, with one run each. With it they took 1.5, 1.1, 2.0 and 2.0 times, and without it 3.4, 2.2, 1.7 and 1.4. So it removes the worst cases, and may cost on others.

**Not measured alone:** saving second copies in a lookup, a helper's deals side by side, and dividing a join before it fails for short lives. The first measurements of all the earlier changes were lost.

## What stands in the way

- **A morsel is at least a row group, and one worker makes it again.** In the worst nights that takes 4 to 9 s to read on a shared link and 2 s to save, and bursts come every 5 s. One morsel lost its maker three times, and all ranks waited until 22 s in a job of 11.
- **A shuffle of 16 workers that loses one each second takes 2.7 to 3.7 times** on the tables of its known test. On ours it takes 1.8 to 2.0. We have not traced the difference.
- **CPU.** Deaths cost cores too. With the six cores saturated, the same nights took 3 to 4.7 times.
- **More than 128 ranks save nothing,** since each morsel takes a request for each rank. Nothing here was run on more than 32.
- **[If all workers die at once](bugs/workers-that-all-die-again-and-again-keep-little.md), again and again,** a lookup still keeps little.
