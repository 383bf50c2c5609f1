# Work counts by the piece

**Problem.** A rank's round counted whole or not at all, and shares were fixed. So a death lost a whole share, and a slow rank had to judge itself late and discard its files.
A further round then did its work, while it rested. One fault cost about 2 s, but under a run of faults these rules fed each other, and jobs took 4 to 10 times as long or never ended.

## The design

| Word | Rule |
|---|---|
| Share | What the plan gives a rank: a range of the table's positions, cut into morsels, and the buckets that it owns |
| Seal | A worker says that some work is done and durable: a range of positions or some buckets, with their counts and files |
| Deal | The coordinator gives a worker a part of another's share: at most one morsel, or the buckets of which it is the second server |
| Cover | Of the seals of one share, the largest counts, then the largest that does not overlap it, and so on. The rest of the share is the next round's |

**Only the cover decides what is right.** It is a function of the seals, worked out when the round is saved, and the log has its result. Orders and all estimates of time are hints.
A dealer that is wrong, or that a new coordinator has begun afresh, costs time and nothing else. A worker never judges itself.

**Rows.** A worker writes its own morsels into one file, and seals after each that leaves a large enough part. Each dealt morsel gets a file of its own and never crosses the edge of a planned one.
So two seals are nested or apart, whenever either worker stops, and the largest-first rule finds a full cover if there is one. A file holds one range and is named by its first position, so the order is kept.
A spool or a partitioned output first had one seal, at its end. Both [now](spools.md#seals) [follow](partitioned-output.md#seals) the same rule.

**Buckets.** Filling, joining shuffled rows, merging, sorting and deciding are done by a bucket's owner, or by its second servers when the dealer says so. Those already get second copies to answer lookups.
Each kind of work has its own seals and its own cover. A fill is sealed twice: with its counts when it is built, and again when it is saved. The first is enough if no later round needs the rows.

**Dealing.** From the times of seals the dealer estimates when each unsealed morsel would be done: never, if its worker is gone. A worker that has one seal to go gets the morsel that would end last, if it would clearly be sooner.
The first worker is told not to begin it, but goes on with what it has begun, so the two race and nothing is thrown away. If takers outnumber morsels, a morsel is divided.
Work that has outlived three workers, or that one has no room for, is left to the next round, so the coordinator's limits on errors still apply.

**Dividing by output.** Once a wave has its answers, it knows how many rows each of its rows gives. If that is far above the plan, it tells the dealer of 32 ranges that give equally many, and goes on.
If others become free long before it would end, those ranges are dealt, and it gives up its own rows to help with them. The dealer decides, since only it can tell one heavy morsel from a low estimate of all.
[The definition of a morsel](morsels.md) also allows part i of n of each row's partners. We left that out: one row's partners fit in memory, so one row is never much work, and such parts would break the table's order.

**Match flags do not follow the cover.** A flag says that some probe row has the key, which is true whichever copy of the morsel set it and whether or not that copy counts, since every morsel counts in the end.
So there is a second account, of which positions each bucket has *heard*. A request names its morsel, and the morsel before if it leaves out that one's keys. An owner decides only when it has heard every position.
Otherwise it saves its flags and seals them with the positions heard. Covered positions that a bucket's last saved flags lack are told again in the next round, as before.
If only the summary needs the flags, nothing is told again: the count is given up, and the log says so.

**The end of a round.** When all is covered, the dealer says *stop*. When the clock runs out or a worker nears the end of its life, it first says *wind up*: write no further morsel, and seal. A moment later it has the flags saved. *Stop* follows for those that take too long.
A stopped worker discards what is unsealed and sends its checkpoint. It needs no request to the store for that, so a slow worker stops as soon as any.
A silent one is evicted, barred in the log and closed, as before. The rule for saving has not changed: every rank has a durable checkpoint or is closed (promise 2), and only then does the next round open (promise 3).
The seals of a dead worker count, since their parts are durable and the log names them.

**Through the store** calls work as over links, only more slowly, so the engine has no mode for it. Workers report that latency, and the dealer and the askers add it to their patience.

## What must hold, and what checks it

| Risk | Rule |
|---|---|
| Waves overlap, so a running count has rows that a seal lacks | Each wave has its own matcher and sketch, which are added to the note when it is written |
| A file with a hole | A morsel that does not begin where the last one ended fails the step. Orders can only cut a share's tail off |
| An operator keeps rows from one morsel for the next | Dealt morsels get new operators |
| Seals that are neither nested nor apart, as after a takeover | The dealer uses the very function that makes the cover, so it sees the gap and deals it |
| A morsel leaves out keys that this owner never heard | It is heard only once the morsel before is, which in turn needs its own |
| A plan that wraps the engine's forgets `Keep` | The job fails. A test's wrapper did so, and silently lost rows |
| Two dealers name their deals alike, and a worker takes each name once | Names begin at random. They first came from the clock, which is zero for every new dealer, and the round could hang |

`schedule` has workers on paper that follow the real dealer through deaths, freezes, refusals and takeovers, and a ledger of which row has met which bucket.
`test/pairs` runs real jobs under a dealer whose clock runs up to 100 times as fast, jumps, or begins anew.

## What it gains

The model is three runs in turns on an idle machine, without and with this change. The others are runs on five cores of a machine with a load of 30 to 170, in times a clean run, and the figures before are from earlier single runs.

| | Before | After |
|---|---|---|
| The model, flat link, s | 12.1, 11.7, 11.8 | 11.6, 11.8, 12.0 |
| With the burst, s | 10.2, 12.5, 9.9, always in two rounds | 8.6, 8.2, 9.9, always in one |
| What a death and a slow link add, s | 1.5, 2.1, 2.1 | 1.7, 1.0, 0.9 |
| One of 16 workers dies each second | 6.7 | 2.2, 2.9, 2.5 |
| 30M of 31M rows come from one morsel | 4.6 | 1.3, 1.6, 1.4 |
| Twelve of 16 links have a tenth of the others' rate | 4.0 | 2.2 |
| A job of 2, 5 and 10 lifetimes | 1.1, 1.4, 2.0 | 1.04, 1.36, 1.67 |
| A shuffle of wide rows with lives of 60 s and a flaky store | 3.7 | 3.3 |

Seals, dealing and the dropped count landed together, and were not timed apart. A seal costs a write: a worker with four waves made 11 requests for 9.
`run`, `schedule` and the two files for the store grew from 3,787 lines to about 4,550, although the judging of lateness went. The dealer alone has about 950.

## What failed

**Rounds that have more than a life can do** (a395ec2c and the commits before it). With the clock as their limit, rounds of lookups seemed to need no pace. A job of ten lifetimes then took 748 s for 340, and one on large row groups never ended.

- Workers read ahead as far as they could. On the lab's slow links a full downlink starves the uplink, so they had encoded three waves and sealed none when their lives ended. Sending one part at a time made that worse.
- Waves smaller than a row group each fetched all of it. Reading only their pages gave 64,000 rows a second, and whole groups about as many, where a clean run has 160,000.
- We first sized the rounds by the time for each row done. That has the fixed costs in it, so each smaller round was a reason for a smaller one, down to a row.

With the old pace and the clock only as a limit it was 128,000. So `pace.go` stays. To do without it, a worker must not read further ahead than it can upload.

**Expecting the last seal after a worker's mean time.** Parts go up side by side, so the last seal follows the one before at once, and clean runs were dealt many copies. The dealer now learns that from those who have finished.

## Left to do

- When most workers are slow, the dealer learns it only from seals that do not come, about 14 s into that job. Until then they ask for waves that they will never write, over the links that all answers need. An early measure of each link would let it call them off, and have askers turn to second servers. [That came later](slow-links.md), in another way.
- A pass of a shuffle counts for a bucket whole or not at all, and is only [made smaller](passes-that-workers-outlast.md) when workers keep dying.
- A successor begins its rank's buckets anew although they are sealed. The round does not wait for that.
