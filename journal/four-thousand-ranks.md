# Four thousand ranks

## The problem

On 32 cores and tiny tables, frames and CPU grew as ranks^1.7 from 500 to 1,400 ranks, where the coordinator took 20 CPU-seconds and 462 MB. No larger job had been run.
The grid's links grow as ranks^1.5. A coordinator should be linear.

## What grew

| What | Before | After | How |
|---|--:|--:|---|
| Bytes from the coordinators to each of 1,000 workers | 32,617 | 2,282 | A roster goes as runs, and a set of ranks as steps. No roster is sent before anybody needs fencing |
| The same for 4,000 | 125,597 | 4,254 | What still grows is the news of each death, at 1% dying |
| The machine's CPU with encoding, for 1,000 ranks, s | 0.22 | 0.07 | |
| The same for 4,000 and 8,000 | 2.3, 8.0 | 0.36, 1.0 | A welcome looks only at the 128 ranks whose revocations it carries |
| The rendezvous's roster for each of 4,000 workers, bytes | 245,000 | under 20,000 | On a grid, only the row and the column come with addresses. Others take two bytes |
| The coordinator's memory for each connection, kB | 235 | 25 | Its outbox had room for 1,024 messages by value, and was 87% of the heap |

The first four are `go test ./internal/coordinator/machine -bench ALargeJob`: one round in which workers come in any order, 1% die, and another coordinator takes over.
JSON of 11-digit incarnations was three quarters of that CPU.

## What did not need fixing

**A worker's memory.** We took 21 MB a rank for the cost of an idle worker. It was the benchmark's: its tables were one file each, so every worker decoded whole pages to get a few rows.
With a small file for each rank, as the main job has (`bench/ranks`), a worker has 12 MB of its own among 125 and 15 MB among 250.

**A hot spot in the worker.** The profile is flat: no function of ours has more than the sockets' writes, at 18%, and half of the CPU is in the kernel, outside of any sample.
On a full machine much of it is heartbeats, ticks and the lab's polling, which cost ranks times seconds, and the seconds grow with the ranks. So one machine overstates the exponent:
250 ranks took 38 CPU-seconds on 32 cores, and 84 on 4.

## The question for many machines

Do 2,000 and 4,000 workers finish an exact join with a takeover and 1% of them dying, also through the relays, and is the coordinator then linear?
One machine cannot say. At 1,400 ranks its load was over 1,000, and 4,000 would have 125 workers on each core.
