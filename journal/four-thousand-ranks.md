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
| A connection's empty outbox at the coordinator, kB | 229 | 8 | It had room for 1,024 messages by value, and was 87% of the heap |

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

## On many machines

`bench/ranks` with `--hosts`, `--memory 512MiB`, `--link-rate 625mbit` and no spares, behind cone gateways. The hosts were virtual, with 4 cores each, and their network used those cores. The coordinator had a machine of 8 cores, and one versitygw another.
Each line is one run, and each that finished was verified. "Faults" are 1% of the workers killed silently and the coordinator killed just after the first of them is found.

| Ranks | Hosts | | Seconds | Replaced | Data frames | Store writes | Coordinator's CPU, s | Its MB |
|--:|--:|---|--:|--:|--:|--:|--:|--:|
| 500 | 32 | Clean | 3.0 | 0 | 0.16M | 2,076 | 3.2 | 143 |
| 1,000 | 32 | Clean | 6.8 | 0 | 0.64M | 4,150 | 6.6 | 179 |
| 1,000 | 32 | Clean, [through two relays](no-inbound-port.md) | 7.0 | 0 | 0.61M | 4,441 | 6.3 | 178 |
| 1,000 | 32 | The same in 4 rounds, with faults, and one relay killed | 16.3 | 10 | 1.02M | 9,410 | 14.0 | 254 |
| 2,000 | 32 | Clean, paced, with 2 GiB | **Not done after 90** | 0 | | | | |
| 2,000 | 32 | Faults, paced | 48.1 | 20 | 9.8M | 11,764 | 44.9 | 229 |
| 4,000 | 32 | Clean, paced, with 2 GiB | **The hosts ran out of memory** | | | | | |
| 4,000 | 64 | Faults, paced | **Not done after 190** | 43 | | | | |
| 1,000 | 64 | Clean | 4.9 | 0 | 0.48M | 4,720 | 6.7 | 169 |
| 2,000 | 64 | Clean | 13.7 | 0 | 2.2M | 9,471 | 17.4 | 237 |
| 4,000 | 64 | Faults | 58.7 | 40 | 16.6M | 22,801 | 79.7 | 392 |
| 4,000 | 64 | Clean | **Not done after about 90** | | | | | |

We gave the machines back without the log of the last, so its cause is not known. One more clean run of 2,000 on 32 hosts was all but done after 39 s, when we killed a worker for its stacks.

**The pacing was ours.** The launcher held every platform to Lambda's 1,000 starts and then 100 a second, so the last of 4,000 came 30 s after the first. Only Lambda and its model are paced now.

**Failure detection holds.** In the three runs with faults that finished, exactly as many were replaced as were killed, although the hosts' cores were full.

**The coordinator's memory is linear,** at about 95 MB and 75 kB a rank. Its CPU is about 6 ms for each rank and 0.3 ms for each second of each, which is heartbeats. So it is linear in the ranks for a job of one length, and these jobs grew longer.
At 4,000 that is over a core, and most of it is JSON and system calls.

**The workers' traffic is not yet held to the grid's links.** Clean runs exchanged 90 MB, 328 MB, 1.3 GB and (with faults) 5.2 GB: 330 bytes for each pair of ranks, whatever the rows.
Every rank makes a morsel of the smaller table and every rank asks it for a piece. [Merged requests](merged-requests.md) save the calls, but each pair keeps its request and its reply's head.
That is 1.3 MB a worker at 4,000, or 20 ms of its link, but it fills the cores when 16 workers share each.

**With full cores, two fallbacks seem to feed the load.** We saw both in runs that did not finish, and did not prove that they are the cause.

- A bundle that is overdue is given up for single requests, each with goroutines of its own. Frames rose from 2.2M to 9.8M at 2,000 ranks, and workers from 15 MB to 180.
- Pairs whose links went silent turned to the store: 36,000 objects of frames, from hosts whose own network was the trouble.

## What is left

1. A small table should have few makers, so that the pairs number its morsels times the ranks. Or a corner should merge its column's empty replies into one head.
2. A bundle should not fall apart while most of its siblings are late too.
3. A rank costs four writes: a file's three, and its checkpoint's state. For 4,000 that is 4.6 s at one prefix's limit. A small file could be one write, and small state could go with the checkpoint.
4. Heartbeats could leave out what has not changed.
5. 2,000 workers on one machine were not run. At 15 MB and a few more for their links they should fit in 50 GB, unless their cores are so short that bundles fall apart.
