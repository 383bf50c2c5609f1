# A leftover round, or stealing

Neither Keep nor Steal is in the code: a late rank [discards its file](leftover-round.md).

**Problem.** In a lookup, a rank that is late can leave its probe rows to the others. In the simplest form it discards
its file, and a leftover round does all of its rows again. With four links that turn slow late, that cost 7 s, and we wanted 5.

## The options

- **Discard**, as above.
- **Keep** ("Keep the rows of a late rank that the store already has"; 250 more lines). The rank cuts its upload, and
  writes a footer that names only the row groups of its first segments. The leftover round does the rest.
- **Steal** ("Steal a late rank's rows within the round (a prototype)"; 140 lines on top of Keep). Finished ranks stay in one
  more all-to-all, in which a late rank offers the rows that it does not keep. They look those up as one more wave,
  and write files of their own.

Seconds more than a clean run on `bench/run faults`: the median of three, and in brackets the worst. Every answer was verified.
The machine was busy, with a load of 25 to 150 on 32 cores, so a difference of a second means little.
The first, second and fourth rows took turns, as did the last two, which ran fewer faults. The other two ran afterwards.

| | Clean | One link | Three | Four | Loss | No store |
|---|---|---|---|---|---|---|
| **Discard** | 10.5 | 1.6 (2.0) | 5.5 (5.8) | 6.9 (17.8) | 1.0 (1.6) | 1.2 (1.9) |
| Keep, cutting the leftover's row groups | 10.6 | 3.3 (4.3) | 2.7 (4.2) | 6.2 (8.5) | 0.3 (1.7) | 2.1 (3.0) |
| Keep | 10.2 | 2.4 (4.3) | 3.6 (5.2) | 5.0 (5.8) | 1.3 (1.4) | 2.4 (2.5) |
| Steal | 10.4 | 1.2 (1.6) | 3.5 (3.6) | 5.1 (5.9) | 1.7 (2.2) | 1.5 (5.8) |
| Keep, two parts in flight, a less hopeful estimate | 10.2 | 2.8 (3.4) | 3.2 (4.6) | 4.4 (4.9) | 1.6 (1.8) | 2.1 (2.6) |
| The second row, with two parts in flight | 10.5 | | 3.4 (12.7) | 2.8 (3.0) | | |
| Discard, with three waves in the leftover round | 10.3 | | 6.8 (7.0) | 8.5 (9.5) | | |

On the slice, one run each:

| | Clean | One link | Four |
|---|---|---|---|
| **Discard** | 12.7 | 6.5 | 10.6 |
| Keep, cutting the leftover's row groups | 12.7 | 10.6 | 5.2 |
| Keep | 12.9 | -0.1 | 4.7 |
| Steal | 13.7 | 1.4 | 8.0 |

These rows for Discard are from before the leftover round read its row groups whole, which was most of its loss on the slice.

## Why not Steal

Saving a round and opening the next takes under 0.1 s, and that wait is most of what stealing avoids. What costs is that slow
ranks are slow owners: four of them took 3 s to answer for their own four shares. Both designs ask them, so only
fewer rows help. Stealing has no gain beyond the noise, costs every clean round an all-to-all, and to survive deaths it would need:

- **Offers that outlive their rank.** An offer depends on timing, so a replacement cannot send it again. It must be in
  the log before any thief acts, or the round is redone, as it was once here.
- **A choice among copies.** The replacement of a late rank, or of a thief, must learn which rows are still its own,
  or else the save must choose between files whose ranges overlap, and adjust their counts.
- **A checkpoint before the step ends.** A finished rank that waits for offers has delivered nothing, so its death loses its whole share.
- **An exception in the straggler rule.** To the coordinator nobody has finished, and most ranks wait for the late one, which it then replaces.

A leftover round gets all four from the save.

## What keeping had to mind

- A part that was sent whole may land after it is cancelled, and S3 wants consecutive numbers for parts with checksums. So the cut is at
  the first part whose last byte was never sent, and the footer takes its number. The hash is noted at each part's end.
- Matchers finish segments out of order. So every segment now ends its row group, as in a sorted table, and the footer skips the groups of
  later segments. The benchmark's output has the same size, but an unsorted table of tiny files gets tiny row groups.
- The footer gets a second, after which the file is discarded. A rank with no store wastes that.

## Wrong guesses

- We expected a rank that has sent two thirds to keep that much. It keeps about a third, since many parts share the link
  and few are whole. With two in flight it keeps about half. That is one line, but we have not measured it with a burst or on a fast link.
- Fewer rows made the leftover round slower on the slice: helpers shared row groups, read them a column at a time, and were refused.
  For the rows marked Keep, helpers were given whole groups. The planner now fetches a shared group whole instead.
- More waves do not hide the slow owners.
- The worst runs are those in which ranks that had nearly finished did not leave, and took 6 to 8 s more. We have not found a rule that
  ends those. Two suspects: hedged bytes count as progress, and the least progress that is assumed is about all that a slow link makes.
