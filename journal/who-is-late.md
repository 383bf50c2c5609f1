# Who is late

**Problem.** The dealer made copies when nobody was at fault. In the model with the burst, a clean run had about 35 on 62 ranks, of which 2 to 4 counted.
On 1,000 workers behind one shared network, 3,278 deals moved a seventh of the rows and made 3,008 files. And on 250 ranks with too few cores, 306 deals all lost, each of them a call to every owner.

## Causes and cures

| Cause | Now | On paper |
|---|---|---|
| A worker's pace was its time over its rows so far. That has the wait for the build and the first wave in it, so its later morsels seemed far off, when they were encoded and on their way | The nth morsel is expected to take what the nth took others, times the worker's own slowness. That replaces a special case for the last seal | Six workers that begin up to 1.25 s apart: 17 deals before, none now |
| A copy had to gain 0.5 s, however rough the estimates were | It must also gain the mean error of the round's estimates so far | |
| A deal was taken to cost 0.3 s beyond its rows, so a late morsel was cut into 16 | It costs what deals have cost in this round, if that is more | |
| When all are late for want of cores, each copy makes that worse | An eighth of the ranks may race at first, and one more for each deal that is sealed. Rows that nobody has are always dealt. A morsel must be twice as late for a second copy | 400 ranks of which 40 stay behind: 360 deals before, about 50 now |

Behind a store whose connections share 40 MB/s unevenly, 16 workers still get as many deals as before, about 50 for 80 morsels, and take 50 s for 45 in single runs. There one connection has a fifth of another's rate, so those workers are late indeed.
Seals cannot show that the copy takes its bytes from the original.

## The price of the minute

A round is wound up after a minute, so that a killed submitter loses no more. On 1,000 workers whose network is the limit, that cost 35 s of a job of 117, and 30 of 161: the network idles while the last parts go up, and what was read ahead is read again.
We let a round that is nearly done run on (aa22dbe8), and took that back, since it breaks the promise. What remains:

- If another round must follow anyway, the last third of the workers get half a seal's time. It was a quarter of the round, so 15 s. That holds on paper, and was not enough on 1,000 workers of which a quarter lost packets: after the wind-up the network stood still from 66 to 90 s.
  We have no trace of that. The round still waits as before for owners whose rows or flags are not saved, and its build had taken 50 s. After the order to stop it waits for every checkpoint.
- Bytes that were read ahead were dropped, about 15 s of those 30. [They are now kept](the-end-of-a-round.md) by file and offset, since the next round cuts its waves anew.
- Logging seals without ending the round would remove all of it, and would change promise 2's unit.

## Steady deaths

One of 16 workers dies each second. A trace showed three losses:

| Loss | Cure |
|---|---|
| The first seal came after 15 s, in a life of about 16. A morsel gave 3 MB, and a part needs 5 MiB | After two lost workers, a morsel that is too small ends its file, up to eight times a file. The first seals now come after 11 s |
| Rows that had outlived three workers were left to another round, as the likely cause. With such luck that was common, and cost 8 s | They get six workers, if three others have died without them and some rows count |
| Every wave asks every rank, so it meets a death that nobody has noticed yet, and its second servers meet the next. A wave takes 3.5 s for 1 | None. Two waves would have to ask at once, and each leaves out the keys of the one before |

In the tail, each death of a holder costs another 3 s. We let idle workers copy every morsel that only one other had (dc644561). With five seeds in turns it took 27.4 to 29.5 s, and 26.9 to 32.8 without, so we took it out.
Those times have 3 s in which the command waits for the last events of workers that died unnoticed at the end. It does so only with `--events`.

With five such jobs on four cores, waves took about as long as a life, and four of them needed 180 s. Nothing was lost, but so many deaths leave no margin for a second trouble.

## What grows with the ranks

- The dealer goes through all ranks, and was called for each seal. Above 64 ranks it now rests 10 µs for each rank between two calls, so 10 ms among 1,000.
- A seal's handle names all parts so far. Earlier handles are now slices of the last one, so the coordinator holds each part once.
- A seal's note still lists all of its morsels if match flags are needed, at about 70 bytes each. By calculation that is 220 MB for 1,000 ranks with 80 seals each, and 5 MB for the main job's twelve. The dealer no longer keeps a second, decoded copy.

## One fault at a time

At ae80454a, [the table of `bench/run faults`](../docs/benchmarks.md#what-a-fault-costs) had 29 medians of 30 below one run of 0.1.0. **Four links that become slow late are the exception:** 7.1 s against 6.1. In another run 0.1.0 took 8.7 there.
Before the estimates above, three runs of that cell took 4.2, 5.2 and 6.5 s more than a clean one, which was then 1.2 s longer. So the job's time is about the same, and we have not traced it.

Against the older table of 021c6009, which had four jobs at a time, early slow links and early deaths are about a second dearer. Before the first seal the dealer has no pace, so it deals only rows that nobody has, and askers find a slow owner by their own patience.
In one run of the model, the worker on the slow link stopped 4 s after the others. Its order probably queued behind its own downloads, which we have not shown.
The gauge knows of one slow link after a second or two. Telling the askers of so few is the next thing to try.
