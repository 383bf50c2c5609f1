# Portions that fit the links

**Problem.** [A link was either kept or spared](slow-links.md), and only one under a quarter of the best was spared. Links of three speeds so took 1.9 times as long as even links of the same sum, for a goal of 1.5.

Every wave waits for every owner, so dealing a slow rank's rows is not enough. It must also own fewer buckets.

## Before and after

`bench/run uneven` draws 24 joins of 8 to 24 workers, whose links differ 2 to 16 times: two speeds, three, an even spread, or links that turn slow in mid-round.
Each figure is a multiple of the new version's run on even links of the same sum. Each night ran once with each version, in a drawn order, seven at a time on six cores. Every answer was verified.

RESULTS

## Options

| Option | Verdict |
|---|---|
| Spare the slow ranks | What we had. It wastes links of a half or a third, so it left those alone |
| Turn from slow owners within the round | [Lost before](slow-links.md#two-designs): it takes too many second copies |
| **End the round, and give each rank a portion** | Rows and buckets follow the links. Sparing is a portion of none |

## The rule

- A link has three speeds: by its lowest reading of the last seconds, the middle one and the highest. If most links' readings are close together they are *calm*, and the middle one counts. Otherwise they share a bottleneck, a link is judged by its highest, and the gain must be twofold.
- The round ends if over a fifth of the links are too slow for their portions, the better links stand idle, and the rest would be sooner even after beginning again. A round of over 20 s ends for a few calm slow links too.
- A link with 85% of a good one's speed gets a full portion, and a slower one 85% of its due. A link under an eighth gets none. Nor do links under a half, if together they have under a twelfth of the sum.
- No rank gets more than its memory holds, and a small portion gets no sliver of a row group.
- The rows of a missing worker are dealt early and in even parts, to workers that only upload.

## What each change gains

**Portions, the calm readings, the end for a few links and the early deals were not measured apart.** Their first measurements were lost, and the table above has their sum. These later changes were:

| Change | With it | Without it |
|---|---|---|
| No portion under an eighth, instead of a twelfth. Twelve of 16 links have a tenth | 16.3, 16.7, 17.2, 18.1 s | 20.8, 21.7, 21.7, 23.0 s. Before there were portions: 16.2, 16.7, 17.2, 18.7 |
| A link's time under a quarter of the best counts as lost, not as work done. Two nights whose links turn | 0.9, 0.9 and 1.7, 1.9 times | 2.8 and 5.0, one run each. The second had another cause too |
| That eighth goes by the lowest reading. 14 of 16 links turn to a sixteenth | 0.9, 0.9 times | 1.3. In earlier runs a few got portions by readings that buffers had doubled, and the job took up to six rounds and 3.2 times |
| The gauge forgets the rest of a quick download | | Not timed alone. In one trace a link of 2 Mbit/s showed 36 to the end, and got a full portion |
| The last owners with work are helped if their links are slow | | Not timed. In one trace a round of 41 s waited for one link, while seven stood idle |

**What gained nothing.** Ten nights ran once with all of these, and once without each. The means were 1.40 with all, and 1.35 to 1.41 without one. None was committed.

- Estimating every steady link's pace by its rate, and not only a slow one's.
- Counting a link as busy while it only serves its peers.
- Keeping a build of which over half is saved. The next round then has the same makers.
- Giving no rows to a rank whose due is under one row group, instead of half.

## What stands in the way

- **Finding the links takes 2.5 to 5 s, and what is not sealed by then is lost.** That is a sixth to a third of these jobs. Links of 3, 6, 9 and 12 Mbit/s so still take about 1.3 times as long.
- **A row group is not cut.** Where a rank's share of the build is one group, the slowest maker took 7 s for it, and the whole build takes 4 on even links.
- **Only transfers to and from the store are gauged.** A link that turns slow while it only serves its peers keeps its good reading, and may get a full portion.
- **The order to stop waits behind a slow link's data,** once for 40 s. `test/known/testdata/slow/round-waits-for-a-slow-link-to-stop.py` shows that.
