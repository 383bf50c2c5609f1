# A replacement begins at a milestone

**Problem.** An owner is needed by every rank until the last wave is answered, so all wait while its replacement rebuilds the partition.
Traces of four slow links on `bench/run faults` showed 2 s for that. The replacement downloaded its share of the build table, sent it to ranks that
had it already, received its partition from all of them, and saved it again. Its predecessor had saved the same rows seconds before.

## Options

| | From the eviction until it answers | Cost to a clean run |
|---|---|---|
| Rebuild | 1.7 to 2.1 s on 16 workers; 5 s or more on 1,000 | None |
| Build in a round of its own, and load that round's checkpoint | Not built | About 1 s, by our estimate: no probe row may be fetched until the round is saved |
| Keep each partition on two ranks | Not built | A second copy of the build exchange: about 1 s on the grid |
| **Load what the predecessor saved in this round** | 0.6 to 1.1 s; 1.3 to 1.6 on 1,000 | None |

## The design

A *milestone* is a save between two collectives. A heartbeat names it once it is durable. When every rank has one of that name, nobody can need
what was sent before it: a survivor has it, and any replacement can load it. The coordinator then tells a replacement its rank's milestone.
That carries the totals of the streams before it, so the round's check that all sent was received still covers them. The join adds its counts of build rows.

Nothing depends on the coordinator being right. After a takeover it may not know a dead rank's milestone, and that rank's replacement then asks
for streams which another replacement has skipped. The sender says so, and the round is redone. A milestone that is damaged redoes it too.

We first meant to skip the sends by abandoning them, which needs no new state in the exchange. But a round with abandoned streams is not checked for its totals,
and a replacement that still has to send its requests in full could not have used it.

## What else the traces of 1,000 workers showed

Ten late deaths had cost 5 to 15 s after the replacements came, and we had not known why.

- **Small streams were sent to a replacement unasked**, since an offer costs as much as a short stream. The limit was 4 KiB a stream, and at 1,000 ranks
  all streams are shorter: by our count over 6 MB each way, most of it unwanted. The limit now divides the window by the ranks.
- **One replacement in ten waited 5 s for one row of the grid.** Its frames had been lost in a dead corner. A broken link makes a receiver probe its next two
  operations, and a replacement is four behind. The timer then probed four streams, got their batches, and waited half a second to probe four more. A replacement now probes
  all of the round's operations, and the timer a corner's worth of streams. Our earlier guess, the gap between two probes of a stream, was wrong.

The last answers now come about 2 s after the last replacement. [docs/machines.md](../docs/machines.md) has what the faults still cost: 3 s for the verdicts,
2 for the replacements, 2 for the leftover round, and about 2 for the slow link. The uploads that the others have in hand hide a part of that.
Only answers that came before the deaths would bring it under 5 s, and they cannot come before a rank has downloaded all of its rows.
