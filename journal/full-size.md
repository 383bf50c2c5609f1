# What 64 real machines showed

**Problem.** On eight machines the job worked at the first try, and 125 workers took 54 s for their full share. The same share on
1,000 workers took 190 s, and replaced 43 healthy workers. It now takes 112 to 124 s ([the figures](past-full-size-first.md)).

We logged each machine's CPU time, traffic and retransmissions every second, and read the least, median and most side by side.
That found every problem below; a job's own report shows only that all ranks finish late together. Every figure is a single run on machines
whose speed drifts, and the code moved between runs, so trust only large differences.

| Step | Probe round, median rank / all (s) | Whole job (s) |
|---|---|---|
| First run: 1.5 GiB a worker, 2 MiB window | 36-59 / 40-65 | 190, 43 replaced; not verified |
| Evict only when neither end moves a byte; 0.6 MB window | 34-39 / 36-47 | 152; not verified |
| The same on the grid | 26 / 30 | stopped after one round |
| Full mesh, 3 GiB, 3 MiB window, no workers beside the coordinator | 22 / 26 | stopped |
| A 10 MiB window | 24 / 29 | stopped |
| Buffers shrunk to save memory on one machine: frames of 16 KiB | 38 / 43, and once 97 / 98 | stopped |
| Frames of up to 64 KiB, questions spaced out, patient store client | 24-29 / 37-41 | 150 |
| Store client as before (`dfa58c9`) | 23-26 / 28-37 | 130; not verified. On the grid 132 |
| Stuck parts sent again when a file is finished (`a0b6b29`) | 20-27 / 24-31 | 124, 114, 112 |

The fourth row changed three things at once, and we do not know the share of each.

## Everybody asks the slowest

In several runs one machine burned three cores for up to a minute and moved almost nothing, while healthy workers elsewhere were evicted
as cut off. We guessed a spinning lock or a slow clock. A profile showed no such thing, only packets being handled. A rank that gets nothing
for half a second asks the senders it waits for, 40 times a second. At the end of a round a thousand ranks wait for the same 16,
so a machine that we saw send some 25,000 packets a second at most could be asked 40,000 questions, and the later it was the more it got. A sender is now asked
at most once in 5 ms times the number of ranks. It has not happened in the eight full-size runs since. The mesh stopped taking congestion for dead
links at about the same time ([healing-links](healing-links.md)), which also cut the rendezvous's messages from up to 670 a worker to about 50.

## Packets, not bytes

On one machine, small buffers won, because touching memory is the cost there. Between machines the same change took a round from 22 s to 38: a
16 KiB frame is 9 KB compressed, and needs an offer, a grant and their acknowledgements like a large one. Frames now grow with a rank's share. The clearest
evidence came last: `--exchange store` moved twice the bytes in 1.1 times the time. We had expected the mesh to win by far on real links, and the grid too came
close. **What to try next is fewer and larger frames**, with one lane's buffer where there are now three.

## The last upload

After the exchange, the whole cluster sat idle for seconds waiting for a few 8 MiB parts. On the busy store, the client had learned to allow long silences.

- Our first change made it worse. Logging showed 2,072 parts cut off and sent again in two short runs, and 8,477 more that took over 1.5 s and
  ended well. That looked like waste, so we judged by the worst recent silence and not the mean (`226ee8f`). Retries barely fell, and the wait for the last
  tenth of the ranks rose to 36 s a job. So these parts are not slow but stuck, we think behind a TCP timer that backed off during the congestion. Reverted.
- What matters is whether anybody is waiting. Once a file is finished, its parts are allowed 2.5 s of silence. The wait was 24 s in the run before,
  and 8, 12 and 15 s after; but an earlier run without the change had 13, so the gain is likely, not proven.

## Our own mistakes

Two runs are left out of the table, because their output went to under half of the machines and filled their disks. The script that spreads a bucket had
stopped part-way, and we went on. Both were stopped unfinished. Starting the first of them also deleted the output of the very first run while `verify` was
reading it, which `verify` duly reported as a vanished file. DuckDB's slice first "differed" because we gave its last step no `-parts`, so that it
compared a 64th of the files; the same slices then agreed.

## Not done

`--rounds 1` would save two rounds' tails, but the limit by lifetime still chose three, and we did not pursue it. Nothing moves work away from a machine that is slow to *send*.
