# Reading each byte once, in waves

**Problem.** The lookup read a share's keys first, a column chunk at a time, and then its rows. That overlapped well, but took about 100 reads
a worker. With only its part of a prefix's requests, the slice took 29 s in place of 10, and most of its 357 requests a worker were refused.
The [share cache](share-cache.md) was a second design that a worker switched to after its first 503s.

Reading every file once in one request has the opposite fault. No row can be written until the last file is in and its keys are answered,
so the link works one way at a time.

## Waves

A share is cut into a few waves of whole files or row groups. Each wave is fetched once, asked for, and written while the next comes in.
A key that is in several waves is asked for in each. That added 18% to the slice's exchange, which is 15 MB a worker.

| Waves | 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|
| The slice, by the cost function: a model | 11.4 | 9.6 | 9.0 | 8.8 | 8.7 |
| The scale model on 1,000 workers, whole job, one run each | 27.6* | 22.8, 23.2 | 23.2 | | 24.5 |

\* Without a leftover round of 1.7 s, which one stalled upload caused.

On 1,000 ranks a wave costs each of them 2,000 frames, which the grid sends twice. So the planner adds a wave only while its cost function says
that saves a fiftieth. Only memory is a reason to cut a row group.

It first chose four for the slice's six files a rank, so two waves were twice as large as the others, and the uplink idled while they came in. With a
file to a wave the round ended 0.9 to 2.2 s sooner, in three turns on a busy machine. The number is now raised until each wave has as many files.

With no limit on requests, reading keys first is still faster, since its first rows leave sooner. We pay that for having one design.

## The order of the fetches

| The slice with no limit: the round, in seconds | |
|---|--:|
| Two downloads at once, started at the link's rate | 10.5 |
| **One at a time, unless they are small or the link is half idle** | 8.8 to 9.3 |
| That, and the store's traffic yields to the exchange by a token bucket | 8.8, 8.9 |
| That, with a first wave a third as large (under the limit, against 8.9 and 9.4) | 8.8, 8.9 |

Connections share a link unevenly under BBR. A later file starved the build table's, which came in after 2.4 to 3.9 s where it needs 0.6.
The last two rows gained nothing that we could tell from noise, and were not kept. An exchange window of 4 MiB in place of 1 gained 0.4 s.

## Wrong guesses

- **We shrank the read window**, since files now come whole. It also set the size of a segment, within which rows are [regrouped](output-order.md).
  The scale model's output grew by 7%, and we noticed only on 64 machines. A segment now fills a batch, and the output is as small as before.
- **The leftover round cut its small shares into waves too**, through row groups. Each cut cost dozens of requests for single columns.
- **Skipping the page index** for the first rows of a group took more time, not less.
- **A request takes the rows of a wave to every owner before any owner answers.** So a late rank sets the pace of every wave. Requests and answers
  as two collectives that are open at once would end that, but the exchange has one open operation. We have not built it.

## Even waves, and a wave's output sent at its end

On 1,000 workers a rank has 4.2 files. Whole files made first waves of 6 to 11 MB, and all ranks waited for the largest. A rank with a small first wave
filled only one part, and so ended a second after the median. Waves are now cut at row groups, for two requests a cut, unless each can have as many whole files.

| The scale model on 1,000 workers, one run each | The median rank has written | The last | The job |
|---|--:|--:|--:|
| Two waves of whole files, on other machines | 14.3, 14.4 | 16.6, 16.5 | 23.1, 23.3 |
| Two even waves | 14.7, 14.2 | 15.6, 16.9 | 23.7, 24.0 |
| **Three** | 14.2 | 15.3 | 22.2 |
| Four | 14.2 | 15.4 | 22.4 |

So a wave is now added if the cost function says that it saves 1.5%, not 2%. The gain is in the tail, and about as large as the noise. On 16 to 250 workers we could not tell one,
and the output grew by 2%.

What a wave had written beyond a whole part stayed in memory until the next was answered, and the uplink idled. A rank that has to wait for its next wave now sends
that rest, if it is half a part. We did not measure this alone; in the traces it takes about 0.6 s off a leftover round of two waves.

We did not carry answers over from one wave to the next. On 1,000 workers the second wave repeats only 10 MB of 149.
