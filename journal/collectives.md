# Large arrays, and messages to chosen ranks

All figures are from 12 cores that other work kept busy, with a load of 15 to 70. Every result was checked.

## Large arrays

An all-reduce of 64 MiB of floats on 8 ranks at 625 Mbit/s took 12 s, where a ring's bound is 1.50. The value went up a tree and down
again, whole, and was decoded and encoded at every hop. A `combine` on whole values cannot be divided, so this needed a new
call, `AllReduceArray`, whose `combine` takes elements and whose numbers travel as they lie in memory.

We expected to win by sending each block straight to its owner, and the results straight back. That moves a ring's bytes in two steps and
not 2(n-1), keeps the order of ranks, and a long all-to-all uses 95% of a link. Times over the ring's bound, four calls each:

| Ranks, array, link | Straight to the owners (bb775ca) | The same, one peer at a time (577f56b) | A pipelined ring |
|---|---|---|---|
| 8, 64 MiB, 625 Mbit/s | 1.34 to 1.55 | 1.21 to 1.43 | 1.02 to 1.08 |
| 32, 8 MiB, 100 Mbit/s | 1.83 to 1.91 | 1.87 to 2.53 | 1.04 to 1.06 |
| 30 on the grid, the same | 1.28 to 1.56, by rows and then columns | 1.34 to 1.56 | 2.10 to 2.16 |
| 64, 1 MiB, 100 Mbit/s | 2.6 to 3.4 | 2.9 to 3.4 | 2.1 to 3.5 |
| 64, 128 KiB, 625 Mbit/s | 112 to 155 ms | 202 to 308 ms | 48 to 77 ms; the tree takes 13 to 32 |

We first blamed the direct way's copies, and overlapped them with sending, which gained little. A bare all-to-all of under a second
uses only 70 to 87% of the link. We did not find out why. A ring gives each link one steady flow, and has no such loss.

The first ring lost on the grid because its closing hop was between ranks with no link, so one corner carried the array twice.
`Topology.Ring` now has only neighbours follow each other. On 64 ranks with 16 MiB at 100 Mbit/s, eight runs then took 1.04 to 1.30
times the bound on the grid, and 1.04 to 1.55 on the full mesh.

A broadcast goes along the same ring, once its size has gone down the tree: 1.02 to 1.25 times one link's time on 8 ranks,
and 1.12 to 2.29 on those 64, where every hop waits for a core.

The ring's price is that `combine` must be commutative, and that its hops add up: 1,000 ranks make 2,000 in a row, which we have not measured.
Below 4 KiB for each rank the tree is used. That limit is reckoned from 0.3 ms a hop, and was not searched for.

## Messages

A receiver must name its senders when it opens an operation, and a replacement must find the same ones. MPI's usual way, in which
ranks send, wait for acknowledgements and then meet at a barrier, would need streams that nobody expects. Instead rank 0 gathers the lists
of receivers, transposes them and scatters them down the tree, which costs a barrier's frames and no change to the protocol.
On 100 ranks, a message from each took 6.6 ms, a barrier 4.4 and an all-to-all of the same size 46 on the full mesh, and 17 on the grid.

These messages are not corked. A corner holds a corked batch until its whole row has ended, or for 100 ms or more, and here most of a row sends nothing.

## What they gain

[examples/relatives](past-benchmarks.md#direct-exchange-against-the-store) was to be ten times as fast as through the store. It was 5.3 to 9.6 times with about 150 exchanges,
and 2.1 times with 17. An exchange through the store took 0.3 s, and the direct job has 3 to 4 s of starting, reading and writing whatever their number.
