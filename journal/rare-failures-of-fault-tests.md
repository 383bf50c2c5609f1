# Rare failures of the fault tests

Most of the excuses below [have since been deleted](faults-without-chance.md).

## The problem

CI failed in one of 241 fault scenarios after three clean runs, and its record was lost. All that it said was `frozen to the end: map[1:true]; closed: map[1:true 5:true]`.
A test that fails once in a hundred runs needs 300 repeats to show, and a pass over all scenarios takes 2,700 CPU-seconds. So repeats could not find the others. We made each source of chance worse instead, one at a time.

## The cause of that failure

The model of AWS draws one cold start in fifty from 2 to 4 s. A join waits 2 s after the last arrival and then goes on without the rank, as it should. The test counted that as a healthy rank being closed.
With 12% of the starts at 3.6 to 4 s, three of the four queued scenarios failed in the first pass. In each record the rank is closed in rounds 1 and 2, before its first admission.

We did not seed the draw. That would have hidden the product's bug below, which needs the same slow start.

## What was made worse

Each was a temporary patch, or a program outside the tree. A pass is all scenarios once, on nine cores, with up to 280 runnable threads.

| Amplifier | How | Found |
|---|---|---|
| Slow cold starts | 12% at 3.6 to 4 s, and the store's stalls 30 times as often | The failure above |
| One certain slow start | Rank 2's first worker at 4 s, the others within 0.7 s | The count of replacements |
| Certain slow replacements | Every start after the first ones at 4 s | Two faults that never came, which 12% had not shown in nine passes |
| A late lab | 100 to 250 ms of sleep before `fault.Runner` fires a trigger | Faults in a job's last milliseconds, a gate that opened early, and faults that were aimed at a round |
| Stalls | `ptrace` holds a random process of the run, or all, for 0.1 to 1 s. SIGSTOP would not do, since its SIGCONT ends a freeze | The stall that ended too soon, the clean run's reads, the flush, and the early hold |
| A slow disk and slow starts | Every `fsync` waits in 3 s of 20, a seventh of the workers start up to 0.5 s late, and scripts act 200 ms late | The step that `--max-rows` cuts off |
| Lost packets | Not made worse. The detector logged how near each worker came to its timeout | Heartbeats that are lost many times in a row |

**The patches that make one delay certain found the most for their time.** Random stalls must hit the right process in the right tenth of a second.
**Load hides some races.** On idle cores a round on a directory takes 50 to 120 ms, and under load several times that. The late lab found three more weak tests when it was run again with little load.

## What failed, and what it is now

| Test | Order of events | Now |
|---|---|---|
| `a-replacement-is-queued-*` | A slow first start | A rank is excused only with cold starts, before its first admission, and over 2 s after its launch |
| `coordinator-killed-in-rounds-in-the-cloud` | A slow first start, then takeovers | **A bug in the report.** The log took any save as proof that every rank had had a worker, so later takeovers each counted a replacement. Only ranks that worked in a save count now |
| `a-round-outlasts-its-workers`, and the rollback over it | The stalled round opens more than 1.8 s into a life of 9 s, where 1.35 s is usual. The deaths then prove nothing, and the round may be saved without rows | The store stalls until there is another attempt, and not for one round. With the late opening forced, 16 of 16 pass |
| Faults on `stepped`, `finished` or `sealed` of the last round | The workers exit 10 to 100 ms later, and the lab may not have read the event | Such a fault may be missing if its trigger is in the record within 0.5 s of the job's end. Each other fault is now looked for by itself, and not by a count |
| Milestone stories | The round was let go on a successor's event, before the faults that it triggers | It also waits for those faults |
| `nothing-goes-wrong` | A worker is held up for 0.5 s, so others read its buckets | Reads are allowed from the first round in which the report names a second copy. It also gets cores |
| `links-are-cut-lossy-and-flushed-*` | The flush falls in a slow worker's first handshake | That rank counts as hit |
| `max-rows-*` | Heartbeats stop the job before a step of the last round returns. Or a coordinator that is killed on a checkpoint opens the next round 10 ms later, and the next opens it again | That fault is required if its event came. The second command must open no saved round |
| `coordinator-and-workers-killed-together` | A death is noticed in the next round | Two faults aim at the nth event, in any round |
| `coordinator-wakes-after-the-clean-up` | The hold falls 100 ms after the freeze, and the script stops the command before that has started another coordinator | It waits for the takeover |
| `invocations-delivered-twice-in-the-cloud`, `workers-killed-in-every-phase-in-the-cloud` | A fault waits for a new worker, or for a full mesh, and the job ends within that worker's slow start | The store holds the commit until all faults are injected. With every later start slow, 30 of 30 runs of these and their like pass |
| Lossy stragglers | At 20% loss, 2 of 96 runs had a heartbeat 1.6 to 1.75 s late. A few more losses pass the lease of 3 s. We never saw that, and guess at one to four runs in a thousand | The strict tests lose packets to peers and the store. Another scenario has the old fault, and lets only that worker be replaced, and only for silence |

## A round that never reached a worker

The first CI run after all that failed in `most-links-are-slow-by-shuffle`, which had passed every amplifier. A worker on a 1 Mbit/s link never got round 3, and left after 30 s without a coordinator, which heard it all the while.
We first blamed downloads that go on into the next round. They do not. `TCP_INFO`, logged at both ends in 24 runs, showed the cause.

- Frames of the last round keep the link's queue full, so a round trip takes 1 s and large packets are often dropped.
- The coordinator has four or more packets on their way, so [linear timeouts](bugs/lossy-worker-taken-for-frozen.md) do not apply. It waits 2, 4, 8 and then 16 s.
- The small acknowledgements of the worker's heartbeats still pass. So it takes the coordinator for busy, and does not dial again.

`socket.ResendSteadily` now caps the wait at 2 s. The test is unchanged.

| Longest wait of a job's workers for a round's start | Runs | Over 7 s | The worst four |
|---|--:|--:|---|
| Before | 24 | 7 | 18.3, 12.0, 11.2 and 10.0 s |
| With the cap | 48 | 4 | 12.6, 9.9, 9.8 and 8.6 s |

Reaching 30 s took four losses in a row, and now takes fifteen. **The cap needs Linux 6.15 at the coordinator.** On any kernel, a worker now also [dials again after 10 s of silence](bugs/old-kernel-loses-a-worker-on-a-slow-link.md).

**Measure the margin as a number, over many runs.** The tail of those waits was in the records of runs that passed.

## What stays strict, and its margin

| Assertion | It takes |
|---|---|
| No healthy worker is replaced | A silence of 1.5 s. Stalls of up to 1 s never broke it |
| The same on slow, lossy or flushed links, in 102 runs of 17 scenarios | No worker came further than 0.47 of the way to its timeout, and the runs of a scenario were within 0.1 of each other |
| A fault falls in the round that it aims at, as in `copies-for-a-*-maker-*` and `deaths-during-recovery` | A lab that is 100 to 250 ms late. At about CI's load, 93 faults came a median of 1 ms after their events, nine in ten within 8, and the last after 25 |
| The victim has work in that round | A silence of over 0.5 s as the round is planned, so that it is left out |
| No early download after the plan | The last came 0.26 to 0.35 s before |
| No worker of 64 MiB is killed for memory | The peaks of about 100 workers were 44 to 55 MiB |
| `spilled-full` and `spilled-inner` end in 180 s | A machine three times as slow. By themselves they take 53 and 35 s, and with two passes on nine cores they ran out of time twice. They now get cores |

On the final code, 216 runs of the scenarios that move rows and buckets passed, and so did 90 of those with long outages or short lives.
The failures that we found were about one in a hundred runs. A few hundred clean runs do not rule out more of one in a thousand.

## Wrong guesses

- **Two workers were killed for memory**, in the pass with the late lab. We had set `GOMAXPROCS` to run more scenarios at once, and the lab hands that on. So workers of 64 MiB had 12 threads and not 2.
- **Making a process wait for the lab at each event** would end every race with a trigger. But a kill on `finished` would then always come before the coordinator hears of it, and the scenarios of finished ranks would test something else. It was not built.
