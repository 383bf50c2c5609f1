# Askers agree on who is slow before they turn to a second server

**Problem.** Each rank judged by itself whether a maker or an owner was late. One such request made a second maker read a whole file, or 16 heirs load a bucket each, also if the first server then answered.
Three waits that grew with the ranks held that back: 0.1 s for each open request, a drawn wait of up to 10 ms a rank at the heir, and 2 ms a rank in the first wave.
Among 1,000 they were long enough to hold up the job behind a slow machine, and too short to stop needless copies on a full network.

## Why 275,000 requests went to second servers with no fault

The report of a full-size run lists the first servers with the most second requests: 149, 401, 653, 590, 23, 338, 212, 842, and 400, 652, 526, 274. The ranks were spread in turns over 63 machines, and modulo 63 these are all 23 or 22.
In a later run, on 32 machines, all 19 that are listed are 31 modulo 32. **So there was a fault: one or two machines were slower.** Their 32 ranks explain at most 32,000 of the 145,000 requests for rows, and about 29,000 of those were won.
The report does not say whom the rest were for. We suppose that they were late through the same machines, as corners or as askers.

The second makers that won were 743, 995, 247, 184 and 994, 246, 120, 868: modulo 63, all 50 or 58 and 49 or 57. Second makers went by a fixed step, so a slow machine's morsels fell on two others.

That run also lost its match flags with no death. We did not trace it. The likely cause is that the slow machines' owners were passed over and had not heard all keys when the round ended, which the dealer does not wait for if only the summary needs the flags.
The stand-in lost them only with deaths, and the later run did not lose them.

## The design

| Option | |
|---|---|
| The heir counts the requests that wait for it, and loads at a quarter of the ranks | The prototype. It polls, and each doubt is still 16 calls with keys, so the askers could not be made quicker |
| Askers tell the dealer | Seals are kept with the round, and doubts are many. Not built |
| The dealer names the links under an eighth of the median | Built and dropped before it was committed. In a clean run on shared links single workers are under that for seconds, and slow ones have no rate for 10 s. The coordinator now judges whole gateways |
| **A jury and two witnesses** | See [`quorum.go`](../internal/engine/ask/quorum.go) |

Each rank has about 48 jurors. One that finds it late opens a call to two witnesses, and cancels that when it is answered. With a quarter of the jury waiting at once, a witness tells all ranks.
So among 1,000, one doubt in twenty costs two small calls and the others nothing, and a verdict costs 2,000 small calls, once in a round. Nothing polls.

- **With a verdict,** the usual rule holds, and a sixteenth of the ranks count as few: two slow machines add no wait.
- **Without one,** an asker waits three times as long beyond its siblings, and at least 5 ms a rank. It may be the last to ask, or alone in not reaching the server.
- **A missing rank needs no verdict,** nor does work that under half of the ranks ask for.
- **An heir fetches from the makers once two thirds of them have answered its own first request.** Before, it waited for its whole fill, or for a missing owner 10 ms a rank.
- **The first wave no longer doubles the time that all owners spend filling,** and its 2 ms a rank are gone.
- **Second makers go by a drawn order of the ranks.** It is a permutation, so still no rank has two first morsels to make again.

## What it gains

Every run was verified. They shared five cores with each other, and repeats differ by 3 to 5 s on the stand-ins and by 0.5 s elsewhere. No run had 1,000 workers.

| Seconds, each run | Before | After | With |
|---|---|---|---|
| The congested stand-in | 110 | 103 | The quorum alone. Second requests fell from 331 to none, and reads from 362 MB a worker to 333 |
| The same with two starved workers | 142 | 129 | The quorum alone |
| The model with an early death and a slow link | 17.6, 16.7, 18.6, on a quiet machine | 18.6 | All but the first wave's rule. The links were idle from 5.5 to 10 s, for the slow owner |
| The same | | 16.6 | All |
| The clean model | 12.9, 12.9, 12.9, on a quiet machine | 13.2, 12.8 | The same two versions |
| 16 workers, an early death | 13.3, 13.8 | 13.8, 13.9 | Before votes were sent a quarter of a second ahead, and before the first wave's rule |
| 16 workers, an early slow link | 14.4, 14.8 | 14.6, 15.2 | The same |

The drawn order of second makers was not timed by itself. [A later entry](two-downloads.md#what-it-gains) has the times of all changes together.

## What lost

- **Shorter waits, now that a quorum guards them.** With half of the time to make a morsel again, the congested stand-in took 108 s, and 124 starved for 119, with 1,200 and 5,400 second requests. On a full link, a quarter of the askers do find healthy makers late by that much.
- **A verdict that also puts the rank in doubt,** so that its heirs are asked at once, with no time for a second server in doubt. A second maker has twice the load, so it got a verdict too, and its own heirs began to fetch. An early death on 16 workers took 0.4 to 2 s longer. It is in 14174775.
