# The leftover round

**Problem.** A replacement did its predecessor's whole share again while all others waited, and a slow worker was waited for unless a gauge knew its
cause. A share that did not fit in memory had its own mechanism, which answered in several passes, and a slow reader had another, which gave it less in the next round.

## One way out

In a lookup no rank depends on another's probe rows. So a rank may leave all of its own, and go on only as an owner. The planner deals them out to as many as 16 ranks in the next round.

| A rank leaves if | It knows from |
|---|---|
| Its predecessor took much of the round with it | The coordinator, which says how much time was lost |
| It is still writing when most have finished, and they would be sooner | Its own progress. It does not ask why it is late |
| Its keys or their answers do not fit | Counting their memory. Waves then shrink, and after a second time the rest is shuffled |

A range is done once because it is in one saved checkpoint, and the planner checks that the saved ranges cover the table. Nothing new decides which copy counts.

## All of its rows, or some

We built three designs, and [measured them side by side](leftover-or-stealing.md). Keeping the rows that the store already has gains about 2 s if
three or four links turn slow late, and nothing in the other cases. It takes 250 lines, among them a cut in the middle of a multipart upload, and gives
a table of tiny files tiny row groups. Stealing within the round gains no more than that. So a late rank discards its file.
Both losers are in the history: "Keep the rows of a late rank that the store already has" and "Steal a late rank's rows within the round (a prototype)".

## What it costs

- **Every lookup saves its partitions**, since a leftover round may need them after a death. That is 35 MB a worker in the slice, sent before there is any output to send.
  Removing them takes about half a second at the end of a job of 1,000.
- **What a step sends now depends on timing.** A rank abandons its requests, and tells its receivers so. Totals cannot be compared in such a round,
  so each pair counts its own keys and answers. The [simulator](simulator.md) found the one way in which this could give a wrong answer.
- **A step that was cancelled abandoned its requests too**, which its replacement then made in full. That redid the round. Only a rank that has left its rows does so now.

## What it does not cure

An owner is needed by everybody until the last wave is answered. If it dies before that, the others wait 3 s for the verdict and 2 to 5 s for its replacement to rebuild the
partition, less the uploads that they still have in hand. With waves that time is longer than it was: the last answers come at three quarters of the round,
where they came at two fifths. Several slow links half way through cost more than 5 s for this reason, and so do late deaths among 1,000.

A replacement used to send all of its streams again at once, though its receivers had most of them. It now offers the long ones first. From the eviction
to the last answers that took 1.9 to 2.6 s in place of 2.7 to 3.9, in four pairs of runs.

On 1,000 workers the last answers still came 5 to 15 s after ten replacements were admitted. Probing again after each replacement gave 36.4 and 37.1 s against 34.0.
[A later trace](milestones.md) found the causes, and a replacement now loads the partition that its predecessor saved.

We have not tried to let the others pass over a missing owner, and leave only the rows with its keys. Those rows are in every file, so a sorted table would lose its order.
