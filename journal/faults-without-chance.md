# Fault tests without chance, and without excuses

## The problem

CI refused two of four submissions, each for one test that failed now and then. [The repairs](rare-failures-of-fault-tests.md) excused the orders of events that had failed.
An independent audit then showed what that cost. With a lab that dropped every fault of rounds 6 and 7, seven of eight scenarios passed. A clean run could read 150 checkpoints back. One excuse hid [a bug](bugs/one-flush-evicts-workers-as-they-start.md).

## What takes the chance out

| Source | Now |
|---|---|
| A fault races with the job | With `"pause": true` the writer of a trigger's event waits for the lab. It writes the event again as a pause, and reads a byte from its standard output, which is then a socket |
| A fault has a delay, or waits for a new worker | On S3 the store holds the commit until all faults are in, for 20 s at most. Those on `committed` and `rolled_back` are left out |
| Cold starts | Drawn from the seed, the rank and the number of its start. `*-after-a-slow-start` have a seed with one start of 3.9 s |
| Stalls of the model of S3 | Drawn from the seed and the request's number. `*-stalls-in-the-cloud` have a certain one of 17 s |
| Lost packets | A hash of the seed and the packet's number, counted for each party and direction |
| The conformance proxy | Each claim has a fixed location, and each kind of request about each key has draws of its own |
| Neighbours | Each scenario is pinned: to 8 cores if no rank may be late, 4 if it computes for long, 1 if it mostly waits and may lose workers, and otherwise 2 |

**Where to wait.** A pause at the event was once rejected, since a kill on `finished` would always come before the coordinator hears of it. So the writer first sends what the event announces. That is the order which the scenarios nearly always had.
`"unsent": true` chooses the other, and `*-die-before-they-tell` use it. Only the writing goroutine waits, or a slow injection would stop the heartbeats.

**Not built.** A pause before the writer's *next* event needs no call after the message, but leaves the order to chance. A hold of the commit by the lab would stop the coordinator, which must admit the worker that a fault waits for.

**What is left to chance.** A directory's commit is not held, so there only a fault without a delay is certain. The model's ordinary waits are not seeded, since the order of requests is not fixed. Nor is a job's seed for hashing.
The S3 server, the proxies and DuckDB run on any core. Assertions on a timer's decision remain, such as that no healthy rank is half a second late.

**Cost.** A job without `pause` pays one comparison for each event. `TestFaults` took 1,590 s on six cores, with the machine's other cores at a load of about 100. That is 9,540 core-seconds, where [9,696 were held before](test-time.md). A second pass took 1,283 s.

## Each changed test, and its mutant

Change the one place, and run the test with `go test -C test ./faults -count=1 -run NAME`, which builds the command. Scenarios are named `TestFaults/NAME`. Each row was seen to fail as it says.

| Test | What it requires again | Mutant | It says |
|---|---|---|---|
| Every scenario; seen with `submitter-behind-nat-loses-workers`, `workers-killed-silently`, `full-join-workers-killed-in-the-last-round` | Each fault is injected | `Runner.Observe` in internal/lab/fault/runner.go returns at once if `e.Round >= 6` | this fault was not injected |
| `nothing-goes-wrong` | No checkpoint is read back | `Patience` in internal/engine/ask/late.go is 2 ms | a clean run read 170 checkpoints back |
| The same, and all that count unmatched rows | Flags are given up only after a fault, and only by a join that needs none | In `takeFlags`, `t.Shape.Dispensable && (true \|\| ...` | match flags were given up without a fault |
| `TestFromBehindNATAVanishedWorkerIsToldFromAFrozenOne`, and `TestTheRelayReportsThatACallersKernelDoesNotAnswer` in internal/net/tunnel | A vanished worker is found as gone | `stream.report(data, 0*unanswered)` in internal/net/tunnel/hub.go | it stopped running; it was not reported |
| `right-join-tells-a-shuffles-keys-again` | A round tells a shuffle's keys | `takeFlags` lacks its line `set.lack(set.Undecided.Within(t.loaded)...` | The output has 66 rows too many |
| test/memory with `-scripts 'telling*'` | The same, and that it fits workers of 256 MiB | `sorter.remember` in internal/engine/op/shuffle/sort.go lacks its test of `toldRoom` | 1 workers were killed for their memory |
| `sealed-ranks-die-in-one-round-by-shuffle` | A dead worker's seal counts. Its successor's files are held | `Machine.assign` begins with `m.dropStaleSeals(p.Rank, p.Incarnation)`. That also redoes the round, which the old test would have noticed | no seal of a dead worker counts |
| `mappings-flushed-as-workers-start` | Nobody is replaced, or waits 10 s for a welcome | The command of 47c65ade, with `-binary` | 5 workers waited for a welcome that was lost |
| `TestAProgramThatNeedsEveryRank…` | The checker judges the record | `finished` in internal/worker/round.go names no `Checkpoint` | promise 2 durability |
| `TestDoctoredRecordsAreCaught` in test/promises | A seal beyond the ranks' shares excuses only its own rows, and has none of a rank's | coverage.go of 493d090c | the rule "1 coverage" holds |
| `TestAJobKeepsToItsRequestsAndBytes` in test/endtoend | A clean run makes at most three deals. Twelve made none | In internal/engine/schedule, `margin` returns -1000, `leastGain` is -500 ms and `dealLatency` 0 | Of five runs, three made 4 to 6 deals |

With 250 ms of sleep before each fault, `deaths-during-recovery`, `full-join-workers-killed-in-the-last-round` and `workers-die-before-they-tell` pass.

**Changed without a mutant.**

| Test | Change |
|---|---|
| `links-are-cut-lossy-and-flushed-*` | No rank is excused for the flush. It now falls on the eighth `shuffled`, and not the first: a worker that is flushed as it comes is a second late, and others rightly take its work |
| `a-straggler-on-a-lossy-link`, `TestAProgramThatAsksForItHasItsSlowWorkerReplaced` | They lose the coordinator's packets again. The twin that allowed a replacement is gone |
| Programs under faults | They pause, and their seed is 1 where it was 0 |
| test/pairs | It fails if over a third of the jobs miss their paths. About one in seven does |
| The scripts of `byChance` in test/known | One of ten tries must show the bug |
| test/memory | It is skipped without `-scripts`, where it passed |

**Restored after a review.** `links-are-cut-lossy-and-flushed-early-*` have the faults and assertions of 493d090c: the flush is on the first `shuffled`, and only there is a rank excused that had not started by then.
The conformance proxy has the seeds 1, 2 and 3, since one left some claims without a fault. They take turns, and the two more cost 46 s. `TestGapSuccessOfADeadJobCanStandAloneInAnEmptiedBucket` again requires that the dead job's `_SUCCESS` is the only key.
`TestAnOverwriteThatWasGivenEarlierIsRefusedOnOneClock` in test/endtoend has the check of a deleted script. None of these was tried with a mutant. Note also that the pinned scenarios run with `GOMAXPROCS=2`.

## Not restored

- **A further round after three replacements** (`requireLeftover`). The product's rule is three losses of one piece of work. No event or log entry says who was dealt a piece, so a test cannot count them. The stories with fewer deaths still allow no further round.
- **A replay by the engine.** No fault run is known to reach one.

## Wrong guesses

- A successor in a shuffle does not write its predecessor's file again. It takes the next number, so holding the first file's name held nothing.
- A vanished worker is gone after 2.5 s without an answer, and frozen after 3 s without a heartbeat. Its last answer can be 0.4 s later than its last heartbeat, so the test from behind NAT failed once in three runs. A short freeze of another worker now lengthens the second timeout to 6 s.
- The first workers are launched before the coordinator's first event, so a cold start cannot be timed from that.
