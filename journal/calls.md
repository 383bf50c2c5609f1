# Calls: one frame each way, and the caller repairs what is lost

## The problem

Second copies of late work need a request that can be asked of another rank, and given up. A stream cannot do that: it is in the round's totals, and all ranks open it together.
But all of the join's traffic now goes by calls, so they must cost about what [the all-to-all](few-frames.md) does, also when 1,000 ranks each call all others.

## The design, and what we did not build

| Question | Chosen | Rejected, on paper |
|---|---|---|
| Who repairs a loss? | The caller. It lists its open calls, and the server names those that it does not know | A reliable channel for each pair. The server would keep each reply until it is acknowledged, which is a third frame for every call, and a replaced server needs the caller's repair anyway |
| When does it ask? | At a link's hint of loss, or after 0.5 s and 5 ms a rank, at most 40 times a second. A server that has all the calls says nothing | Sending the request again on a timer. A handler may wait seconds for its bucket, and requests have up to 70 kB |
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

## What went

Abandoned sends, their ledgers and the excuses from the totals were there only so that a join's rank could leave a collective. See [only-the-join-abandons](only-the-join-abandons.md).
