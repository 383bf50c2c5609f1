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
A spool or a partitioned output has one seal, at its end.

**Buckets.** Filling, joining shuffled rows, merging, sorting and deciding are done by a bucket's owner, or by its second servers when the dealer says so. Those already get second copies to answer lookups.
Each kind of work has its own seals and its own cover. A fill is sealed twice: with its counts when it is built, and again when it is saved. The first is enough if no later round needs the rows.

**Dealing.** From the times of seals the dealer estimates when each unsealed morsel would be done: never, if its worker is gone. A worker that has one seal to go gets the morsel that would end last, if it would clearly be sooner.
The first worker is told not to begin it, but goes on with what it has begun, so the two race and nothing is thrown away. If takers outnumber morsels, a morsel is divided.
Work that has outlived three workers, or that one has no room for, is left to the next round, so the coordinator's limits on errors still apply.

**Dividing by output.** Once a wave has its answers, it knows how many rows each of its rows gives. If that is far above the plan, it hands the morsel back with cuts that even out the output, and those ranges are dealt.
[The definition of a morsel](morsels.md) also allows part i of n of each row's partners. We left that out: one row's partners fit in memory, so one row is never much work, and such parts would break the table's order.

**Match flags do not follow the cover.** A flag says that some probe row has the key, which is true whichever copy of the morsel set it and whether or not that copy counts, since every morsel counts in the end.
So there is a second account, of which positions each bucket has *heard*. A request names its morsel, and the morsel before if it leaves out that one's keys. An owner decides only when it has heard every position.
Otherwise it saves its flags and seals them with the positions heard. Covered positions that a bucket's last saved flags lack are told again in the next round, as before.
If only the summary needs the flags, nothing is told again: the count is given up, and the log says so.

**The end of a round.** When all is covered, the dealer says *stop*. When the clock runs out or a worker nears the end of its life, it first says *wind up*: write no further morsel, seal, and save the flags. *Stop* follows for those that take too long.
A stopped worker discards what is unsealed and sends its checkpoint. It needs no request to the store for that, so a slow worker stops as soon as any.
A silent one is evicted, barred in the log and closed, as before. The rule for saving has not changed: every rank has a durable checkpoint or is closed (promise 2), and only then does the next round open (promise 3).
The seals of a dead worker count, since their parts are durable and the log names them.

**With `--exchange store`** all ranks go through collectives in step, so nothing is dealt. Work is sealed and covered in the same way.
