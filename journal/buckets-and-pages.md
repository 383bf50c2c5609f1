# Saving buckets, and answering in pages

**Problem.** A second server must get one bucket quickly, and must be able to take over in the middle of an answer. One key's answer can be larger than any message.

## A bucket that can be loaded alone

| The owner saves | A clean run pays | Each second server reads |
|---|---|---|
| The pieces as they came, as before | Nothing | The whole partition: 37 MB and 0.5 s of its link, and 2.4 s after five deaths |
| Pieces that their makers have cut by bucket | Frames of 56 rows at 1,000 ranks, which hardly compress | 2.3 MB |
| The table's rows, with the keys' hashes | Compressing again, and 8 bytes a key that do not compress | A little more |
| **The pieces, cut again by bucket after the build** | 4 to 5.5% of a lookup's CPU time by two profiles, most of it to compress | 2.3 MB, after the object's head |

Only the last was built. We had guessed that decoding and sorting again would be the cost, and they are a seventh of it. Rows are compressed only on a slow link, where cores are idle,
and the cut runs beside the first wave. On `bench/run faults:clean` the job took 11.4 to 11.7 s against 11.9 to 13.6 before the redesign, and its workers 34 to 42 CPU seconds against 34 to 41. The machine was busy, so that shows only that nothing large was lost.

The offsets and hashes are in the object's head. In the plan they would be 16,000 lines in every round's log entry.

## Pages

A server remembers nothing of an answer. A reply says how many keys are done, and how many rows of the next. The asker sends the rest again, with the rows to skip. All holders of a bucket have a key's rows
in one order, so the next page may come from any, and a slow owner's pages so far still count. A cursor at the server would spare sending keys twice, but die with the server. The asker instead
sizes each request by the last reply, to fill 80% of a page.

## What went wrong

- **A job with short lives did not end.** A worker left its rows if it came long after the round had opened. After a handover all do, so whole rounds did nothing: 30 rounds and 184 s did not finish a job of 16 probe rounds.
  Lateness now counts from when two thirds of the ranks had a worker. The same test takes 45 s.
- **An owner that never comes back, and second servers without room.** All askers waited alike, so none was late, and the round could not end. An independent review found that by reading. They now leave their rows after 5 s.
- **A wave's size was tested in order of arrival,** so through the store a replay could have given up another wave than its predecessor. Only a sum is tested now.

## Still dear

A link that slows down during the build adds 3.8 to 9.5 s to `bench/run faults`, where it added 11 to 15. The other ranks' builds ended 1.3 s later in the run that we traced, and the last one 3.5 s later.
