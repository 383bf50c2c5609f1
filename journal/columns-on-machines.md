# Lab hosts are filled by the grid's columns

**Problem.** The main job on 63 machines forwards 136 GB and makes 22 million writes to peers, and packets may be those machines' limit. Ranks went to hosts in turn, so both hops of a frame left a machine.

## Where the ranks go

Single runs of `bench/slow-machine`, all verified. A machine holds two thirds of a row or column there, and half of one in the main job.

| | Clean, s | MB that left the machines | Packets, thousands | Last worker admitted, s | With a slow machine, s |
|---|--:|--:|--:|--:|--:|
| In turn | 48, 51, 46 | 1,200 | 735 | 0.8 | 62 |
| By rows | 41 | 1,028 | 559 | 1.2 | 53 |
| **By columns** | 43, 45, 48 | 1,055, 999, 1,018 | 559, 538, 588 | 0.9, 0.7, 0.8 | 51, 53, 50 |

Rows and columns gain alike. With columns, ranks that follow each other are still on different hosts, so the first launches and any work for the first few ranks are spread as before.
The price is that one in 16 of a rank's second servers among 1,000 lies in the next row, and so on its own machine. If that fails, the third server is asked.

A machine that is cut off now takes part of a column, but is a corner only for calls to that column. Cut off after 22 s, it left a job of 42 s, which had been 58.

We did not let the coordinator choose ranks by the address that a worker calls from. A ticket names its rank before the worker has one, and we do not know that Lambda's addresses stand for machines. So this helps only on lab hosts.

## The writes that are left

We counted what each write carried in a clean run, in thousands:

| Rows, keys or answers | Only a ping or its answer | Questions about open calls, and the like | Those with a ping | Only echoes |
|--:|--:|--:|--:|--:|
| 155 | 38 | 28 | 16 | 13 |

So two in five carry no data here, where ranks mostly wait. At full size, 10 of the 11 million link frames should be pings and their answers, but more of them share a write.
Each of those buys a quicker recovery: [pings](absent-corners.md) find a slow corner, and questions a lost call. This stand-in has no limit on packets, so it could show only the cost of having fewer, and we changed neither.
The next try would be a longer hold at corners. A link at full size is written about four times a second, with four frames each, and may hold them for 0.13 s.
