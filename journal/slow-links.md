# Many slow links, and rounds that fill a life

**Problem.** With twelve of 16 links at a tenth of the others' rate, a join took 2.27 times as long as on even links of the same sum, and twice as long as the four fast workers alone.
We had three guesses: links are judged too late, slow workers own as many keys as fast ones, and workers read further ahead than they can upload.

## What the trace showed

Every seal, order and wave of one run of 34 s, in seconds from the round's opening:

| Until | What held it up |
|--:|---|
| 8 | The build, which needs a piece from every slow maker |
| 22 | Answers. Each wave waits for its slowest owner, whose link also served eleven slow askers. A fast worker's wave took 2.5 s |
| 32 | Nothing: the slow ranks had stopped asking, and the four fast ones wrote a morsel a second, as they would alone |

So the cause is the second guess. Askers pass an owner over only once most of its siblings have answered, and here most were the slow ones. Dealing rows sooner would have changed little.

## Measuring a link

Seals cannot show a slow link, since everybody's come late. The store's client now [gauges](../store/internal/request/gauge.go) what the link carries while a body is under way, and heartbeats bring that to the dealer after about 1.2 s.

- Waits for a connection or a first byte do not count, and the best of three quarter seconds does. So a stall does not look like a slow link.
- Peers' bytes count, each way for itself. We first added the bytes that arrive to both ways. A fast worker that was answering then showed 6 Mbit/s of its 40, and a slow one 8 of its 4.
- The rate is capped at the link's nominal one and at one connection's, so that neither the burst nor the number of connections matters.

## Two designs

Seconds on four busy cores, where even links take 15.2. All answers equalled DuckDB's.

| | Twelve slow from the start | From 2 s on | Eight slow |
|---|--:|--:|--:|
| Before | 34.1 | | |
| Within the round: the dealer names the slow ranks, and askers turn to them last (5cd3de0e) | Over 50 | Over 50 | |
| **The dealer ends the round, and the next has the slow ranks away** | 20.4 | 23.8 | 23.2 |

The first needs 180 second copies on four workers, each fetched from all makers, and every change of the list makes more: it read 357 MB for 111. It had the poorer gauge, and its runs met a stall of the test's store, so it might be made to work.
But the second needs nothing new in a worker. Ranks that are away already own no buckets and have no share, and may still be dealt rows. Ending the round costs about half a second, and drops whatever was queued on the slow links.

This is not the resting of late ranks that [we deleted](work-by-the-piece.md). No worker judges itself, sealed work counts, and a rank is away only while its link still measures slow. A measure is forgotten after 30 s without a transfer.

**Which ranks.** The dealer sorts the links, and keeps the number of the fastest that would be soonest. We first spared only those under half of the mean. Three slow links had not been gauged yet and stayed, each with a seventh of the keys: 57 s. A slow link takes longer to gauge than a fast one, so one without a rate is spared too.

**When.** Over a fifth of the links must have been busy and under a quarter of the best, for a fifth of the round's planned time. The first rule asked only for 0.4 s under half of the mean.
Behind a store whose connections shared 40 MB/s unevenly, that ended nine rounds in a row, and read 1,328 MB for 740. So a round that was planned without some ranks is never ended to spare more, nor one that was overdue before the links were slow.
That still left one or two needless ends, each about 5 s of 45. They went when we also asked that most of the sound links stand idle: under a shared bottleneck the lucky ones are busy. If the spared links recover, or the others prove no better, a long round is ended to bring them back. Links of one to four times the slowest stayed as they were, at 1.6 times the even run, until ranks got [portions](unequal-links.md).

## Rounds that fill a life

Rounds of lookups were planned for three quarters of a life, by the pace of the last. With lives of 16 s they took 9: 5.5 s of download, and then 3.5 of upload with the downlink idle. Small rounds are slow for each row, so the pace never let them grow.
An earlier try to leave them to the clock [failed](work-by-the-piece.md#what-failed), because workers read ahead and sealed nothing. Now:

- A round that seals its waves gets three times what the pace allows, if a life holds two row groups and the last round counted something. It is wound up a seal's time before the lives end, even if nothing is sealed yet, since the end of a file needs no part of 5 MiB.
- A worker fetches ahead only three waves, or 2 s of its link, and begins no morsel while so many seals wait.
- A link that needs over 2 s for the least part sends one at a time. Two side by side were both sealed at the end.

8M rows on four workers at 16 Mbit/s take 71 to 79 s. With lives of 16 s they took 130 s before these three, and 102 after. They were not timed apart.

`bench/run lifetimes` took 0.95, 1.07 and 1.58 times its clean run of 165 s for 2, 5 and 10 lifetimes, where it had taken 1.04, 1.36 and 1.67. These are single runs, and the last shared its cores with tests.
**The last misses its goal of 1.3.** Its row groups have 8 MB, which take the link a third of a life of 16 s, so its rounds get no surplus. Each has about one wave, which is downloaded and then uploaded: 12.4 s for 8.6 MB of output.
It would take waves smaller than a row group that are still fetched ahead, or a recut of such groups.

`pace.go` stays. Builds, shuffles and row groups that fill a life count whole, so those rounds must still be planned to fit.
So do two other things that we meant to delete. A sampling round waits by `Round.Rest`, which is also public. And the engine does replay: a worker can die between its checkpoint and the round's saving.
`run` and `schedule` now have about 4,900 lines, against 3,787 before work counted by the piece.
