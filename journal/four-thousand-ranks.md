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

## Few holders, and no merging

**The problem.** Every rank exchanged a message with every owner, in the fill and again in the lookup, however little they had for each other.

| Option | Verdict |
|---|---|
| Few makers | Mends the fill. The lookup still asks every owner, if only to say that it has no keys for it |
| No empty requests | An owner could not tell that it has heard all keys, and the fill would stay |
| Bundles that do not fall apart | Keeps the square, at a lower price |
| **Few owners** | Mends both. A set with fewer buckets than ranks already worked, for jobs that grow |

The owners number the square root of the step's bytes over 8 KiB, and at least 64, if that is at most half of the ranks. The main job keeps all, also on 4,000. A set that overflows its few owners begins again on all.
Shuffles and lookups that sample keep all ranks too, since heavy keys are spread over partitions. So do groups and sorts, which we have not tried with few. **Their tiny jobs still grow as the square.**

That left [merged requests](merged-requests.md) only those cases, and they were never used for the main job. We deleted them in ffa0a889, with 400 lines.

| 250 ranks on four busy cores, one run each | Seconds | MB exchanged |
|---|---|--:|
| As it was | 27.5, 20.2, 12.4, 21.2 | 27 |
| Few owners, which merging does not serve | 23.3 | 6.9 |
| The same without merging | 16.5, 19.5, 28.8 | 6.9 |
| With all that follows | 14.8, 16.4 | 6.9 |
| By shuffle: as it was; now | 12.8; 16.6 | |

At this size the times are the machine's noise, and the shuffle shows what merging gained. The gain is at thousands: see the end.

## What else fed on load

Sixty workers to a core reproduce it. One such run needed 32,000 requests, and sent 52,000, with 15,000 cancellations, 30,000 questions and 79,000 pings.

| Under load | Which cost | Now |
|---|---|---|
| Calls stay open for long | Each rank asked about one in every tick, and each question was followed by a ping. Among 4,000 that is 40,000 questions a second, from 20 s on | A whole job asks at most 1,600 a second |
| A link is slow to come, or stalls | After 1 to 4 s its frames took the store, where one takes 6 s among 1,000 ranks | A late route is waited for as long as the store would take |
| A full network makes somebody late all the time | A late owner's request becomes 16, and it was not waited for again. At full size 395,000 such were up to a third of all calls | An asker that has found many late forgets them, and doubles its patience |
| Owners fill at different speeds | Half a second made one late, and its 16 heirs asked every maker | The first wave waits half as long again as the round has run. Heirs hesitate from 16 ranks on, where they did from 64 |
| All wait for the fill, so all seem slow | The dealer cut their only morsels up: 306 deals, each with a call to every owner, and none won | The dealer's own rules have since changed. Among 4,000 it still made 927 |
| The coordinator is replaced | Each worker dialled both relays five times a second, with a handshake. The successor, on their machine, replaced all who had not come in 3 s | Workers take turns, and the wait grows with the ranks |
| Links break in numbers | Each end reminded the other through the rendezvous every 4 s | Eight for each worker in that time |

We measured only the third and fourth apart, on [the model with half of its gateways symmetric](the-store-as-a-route.md#the-lighter-corner). With no second copies at all it took 15.8 s for 18.9. **Doubling alone gained nothing there:**
a trace showed that 188 of 190 such requests came from a mark that the fill had left, and hardly any from a timeout. An asker of 64 ranks seldom has 13 marks.

**Heartbeats.** Their JSON was a fifth of the coordinator's CPU, so we first left them. [A slow link](no-inbound-port.md#a-slow-link) then showed that their bytes matter. From 40 ranks on, only every few have the report's figures.

## On many machines, again

The same 64 machines of 4 cores, one verified run each.

| Ranks | | Before, s | Now | Data frames, millions | Coordinator's CPU, s |
|--:|---|--:|--:|--:|--:|
| 2,000 | Clean | 13.7 | 11.3 | 1.0, from 2.2 | 18 |
| 2,000 | Faults | 48.1, on 32 machines and paced | 15.8 | 1.0, from 9.8 | |
| 4,000 | Clean, with few owners and the first two rules | Not done | 59.9 | 3.0 | |
| 4,000 | Clean, with the first five | | 42.2 | 2.9 | 67 |
| 4,000 | Faults, with the first five | 58.7 | [Not done after 125](where-the-time-goes.md) | | |

The last two rules and brief heartbeats came after these runs, and have not been run at that size.
Frames now grow as the grid's links do. Of the 42 s, the median rank had written at 18 and the round was saved at 28.

## What is left

1. Pings and their answers are two frames for every three of data, since a corner that is seldom used is pinged at each use.
2. A mark of lateness could need two lost races. That would cost a slow link half a second once.
3. A worker that is runnable but has no core keeps Go's scheduler monitor polling, which was a sixth of all CPU at 60 workers to a core.
4. A rank's file costs three writes, which for 4,000 is 3.4 s at one prefix's limit.

## The takeover again

**The question, written before the machines were borrowed.** Now that workers take turns to dial, does a job of 4,000 end exactly when 40 of them and then the coordinator are killed?
What failed was the network of the coordinator's machine, under 4,000 callers, and one machine has no such thing.

The machines were as before, with 57 to 62 hosts. Each line is one run, timed from the command's start. **None was verified.**

| Commit | The rendezvous and both relays | Hosts left out | Survivors adopted, of 3,960 | Replaced | The end |
|---|---|---|---|--:|---|
| 6447b8fe | Beside the coordinator | None | About 3,500 in 11 s, and 3,836 in all | 286 | Stopped after 110 s, with 98% of the rows done |
| 6447b8fe | The same | Four, whose cores were over half stolen | All in 11 s | 77 | Stopped after 158 s, with all rows done and over 3,800 ranks finished |
| ad848ac8 | On a machine each | Three, with a quarter or more stolen | 3,822 in 3 s, and 3,936 in all | 86 | **Committed after 113 s.** Our own time limit then interrupted the publishing |

**Taking turns worked.** The run before these had adopted 476.

**The coordinator's machine was out of packets.** In the second run it passed 30,000 to 50,000 a second each way from the first launch on, resent 2,500 a second, and its host took up to half of its cores' time. Most of that needs no job:

| Packets a second, each way, in the third run | |
|---|--:|
| The coordinator: a heartbeat each way every 0.4 s, and their acknowledgements | 20,000 |
| The rendezvous: one every 0.5 s | 11,000 |
| The relays, to which most workers connect while their links are slow to come | 18,000 |

Old connections lived through that, and new ones did not. The 40 replacements made hardly a link, and were replaced as cut off after 25 s. Their successors needed 20 to 50 s to be admitted, or never came.
That they could not register is our inference from the coordinator's records, since we lost the hosts'.

**News was multiplied by the ranks.** Every replacement went to every worker in the next tick, and so did the number of ranks that are still at work. With 20 ticks a second, that is up to 80,000 messages.
Beyond 1,000 ranks the coordinator now collects news, and among 4,000 sends it with the heartbeats. In its test, 16 replacements reach a worker in at most 4 messages, where they took 17. On machines it ran only together with the next change.

**The next question, also written before:** does the job end when the services have machines of their own? Its 40 replacements then got their links, and 3,930 ranks finished within 4 s of each other, where that had taken over 30.
The 46 other replacements were all on two hosts whose networks failed, with round trips of 4 to 5 s. The last 70 ranks to finish were all on one of those, and held the round up for 20 s.

**Our mistake** was a limit of 140 s that included making the tables, and giving the machines back before we had run `verify` on what was committed. There was no budget for a fourth run.

| What stands in the way | |
|---|---|
| Heartbeats cost the same for each rank, however many there are | They could be rarer among thousands, which would find deaths later. An ordinary network card passes many times these packets, so we did not trade that for our test machines |
| All 4,000 are sent theirs in the same tick | The coordinator's machine dropped 1,000 to 2,000 packets a second as it sent them, with its cores half idle. Ranks could take turns |
| We do not know which workers share a machine | Those of a failing one are replaced one by one, and some land there again |
