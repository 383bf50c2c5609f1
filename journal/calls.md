# Calls: one frame each way, and the caller repairs what is lost

## The problem

Second copies of late work need a request that can be asked of another rank, and given up. A stream cannot do that: it is in the round's totals, and all ranks open it together.
But all of the join's traffic now goes by calls, so they must cost about what [the all-to-all](few-frames.md) does, also when 1,000 ranks each call all others.

## The design, and what we did not build

| Question | Chosen | Rejected, on paper |
|---|---|---|
| Who repairs a loss? | The caller. It lists its open calls, and the server names those that it does not know | A reliable channel for each pair. The server would keep each reply until it is acknowledged, which is a third frame for every call, and a replaced server needs the caller's repair anyway |
| When does it ask? | At a link's hint of loss, or after 0.5 s and 5 ms a rank, at most ten times a second. A server that has all the calls says nothing | Sending the request again on a timer. A handler may wait seconds for its bucket, and requests have up to 70 kB |
| What bounds a sender? | The streams' window, and a quarter of it for one receiver | The window alone. Another receiver's Echo frees it, so all that is for a dead rank would end up in the mesh, where it cannot be withdrawn |
| What bounds a server's memory? | A receive buffer until it serves, and then the calls that are open | Refusing requests while handlers hold too much. Lookups that wait for a bucket would keep out the fetches that fill it |
| A large message? | One frame, as a batch is | Fragments. The engine pages anyway |
| A request before its round? | It waits. If there was no room, the server asks for it when it serves | Leaving it to the timer, which is 5.5 s at 1,000 ranks |

The price is that a lost reply runs its handler again, and so may a Query that overtakes its request on another route.

## What tests found

- **Dead receivers can fill the window.** Four of them are enough, and a marker's timeout grows with the slowest Echo. A stuck sender first gave one bare marker a tick to the next receiver.
  With eight dead, four ticks brought no reply from the one that lived. It now gives out eight.
- **A dead receiver uses up a corner's credit.** Its frames wait at the corner, and their sender then reaches nobody in that column. Without a remedy, the test's one frame to a healthy rank had not come after 60 s.
  The corner now parks such frames after 50 ms, and returns the credit. Dropping them would need no memory, but would run handlers again just when a receiver is overloaded.
  Beyond 32 MiB at one corner, senders wait as before.
- **A rank that waited for a reply seemed to be at work.** The simulator replaced one as slow, in one seed of 10,000. Heartbeats now name the awaited servers. 100,000 seeds then passed,
  with 1.25 million second copies that won, 154,000 replies from a successor, and 434,000 requests that one worker handled twice.

## Against the all-to-all

`bench collectives` moves the same bytes three ways: by `all-to-all`, as replies to small requests (`fetch`), and half each way (`look-up`). Each run has four exchanges, and the kinds took turns.
**The 32 cores were shared throughout, with load averages from 40 to over 400.** So the counts are sounder than the times. No run replaced a worker. We have not run 1,000 ranks, nor with uploads on the same link.

| Seconds | The link needs | all-to-all | fetch | look-up |
|---|--:|--:|--:|--:|
| 16 ranks at 625 Mbit/s, 128 MiB each in 256 KiB messages; three runs | 1.72 | 2.10-2.54 | 1.84-2.33 | 1.75-2.17 |
| The same on the grid, 64 MiB; one run | 1.37 | 1.68-1.83 | 1.46-1.52 | 1.46-1.47 |
| 256 on the grid at 39 Mbit/s, 70 kB a pair; one run | 6.9 | 9.2-9.4 | 10.4-11.7 | 8.4-9.4 |
| The same, 4 kB a pair; one run at a load of about 100 | 0.4 | 0.59-0.80 | 0.80-0.89 | |
| Three more at loads of 160 to 400 | 0.4 | 0.78-1.52 | 1.24-4.39 | |

On 16 ranks calls are faster, and peak at 68-99 MiB against 289-306, since they keep nothing for a replay. **With small messages and no CPU to spare they miss the aim:** a pair has two frames for
one, and the job's CPU time is about 67 s against 43. A third of it is system calls. Only the 70 kB row was measured after the change in the last section below.

### Merging on the grid

Calls have no end of an operation for a corner to wait for. These are the writes a pair, in the fetch of 4 kB on 256 ranks. The all-to-all has 0.51, of which the start and the barriers are 0.2.

| Rule | Longest wait | Writes |
|---|--:|--:|
| None | | 2.4-2.6 |
| Each link is written at most once in a period | 4 ms | 1.9 |
| | 16 ms | 1.75 |
| | 48 ms | 1.4 |
| A rank holds all frames while it has over 1,000 a second | 16 ms | 1.45 |
| | **32 ms** | 1.3, and 1.6-1.9 at the highest loads |
| | 64 ms | 1.1, and 1.5-2.0 |

The first rule gives the first frame of each burst a write to itself, and delays calls that merely follow each other. The second does neither to a quiet rank. We could not tell any rule's gain in time from the noise.
A call is held up to four times, so we took the middle wait.

### A wrong guess: that 40 queries a second were few

In the fetch of 70 kB every call is open for seconds, and every window seems stuck. Queries and spare markers came to 2.0 and 3.4 frames a pair in two runs, beside 2.3 of data.
With ten queries a second, and no spare markers for a while once a doubted marker is echoed after all, they are 0.5. Writes fell from 9.8 to 5.8 a pair, and CPU time from 459 to 379 s.
We made the two changes together. The time did not fall: it was 9.5-11.0 s before. Simply spacing the spare markers saved as much, but failed the test with eight dead receivers.

## The join on 1,000 ranks

On 63 machines the join made 5.8-6.2 million writes where the all-to-all had made 1.6, and took 2,640-3,040 s of CPU against 1,590. We looked for the cause with 256 workers
on the grid at 39 Mbit/s, 40,000 rows each and one wave, on a shared machine at loads of 35 to 120.

| Each row adds to the one above | Writes, thousands | Link frames, thousands | Second copies | Job, s |
|---|--:|--:|--:|--:|
| The all-to-all, for comparison | 76, 76 | 0 | | 4.8, 4.4 |
| Calls as above | 158, 140, 134 | 42, 37, 35 | 12, 7, 3 | 5.1, 4.5, 4.5 |
| Replies retrace their requests, row by row. A ping waits for the held write, and comes once in 25 ms for each neighbour | 132, 148, 124 | 26, 28, 23 | 8, 103, 1 | 4.5, 4.8, 4.4 |
| Frames are held from 250 a second, not 1,000, and for 4 ms a column, not 2 | 115, 138, 99 | 30, 39, 25 | 58, 500, 2 | 4.9, 5.4, 4.6 |

The last row's runs followed the others, and did not alternate with them. The longer wait costs about 0.1 s a wave here, and may be why there were more second copies.
Retracing by itself has only one run, at a load of 250, which says nothing: second copies doubled every count. At that load the unchanged calls once replaced 17 workers and had not ended after 70 s; we did not find out why.
Rarer pings have a price: a corner that turns slow after it has answered one is found up to 1.5 s later at 1,000 ranks.

**The all-to-all's counts are not reached,** nor its CPU time, which was 42 and 58 s against 75-103 for every row of calls. In a profile, writes have 6%, the growing of goroutines' stacks 4.4%,
the tick that looks at every open request 3.5%, the exchange under its lock 2.7%, and decoding by reflection 0.8%. The long tails of the run on 1,000 did not appear on 256.

## What went

Abandoned sends, their ledgers and the excuses from the totals were there only so that a join's rank could leave a collective. See [only-the-join-abandons](only-the-join-abandons.md).
