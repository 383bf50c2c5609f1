# Fault runs with short lives, or in one round, failed when they were short of CPU

Nineteen scenarios that allow for no lack of CPU ran beside all the others, and could fail though no output was wrong.

**Found by** full runs of our tests on overloaded machines.

**How it showed.** We ran them on a machine with a load of 70 to 250, and confined them further.

| Where | Runs | Failures |
|---|--:|---|
| Up to eight at a time on 32 shared cores | 124 | 1: a healthy rank left its rows, 0.2 s after six others had finished |
| 18 at a time on four cores | 38 | 1: the sample was planned again once, not twice |
| Seven at a time on one core | 7 | 3: four healthy ranks left their rows; a round outlasted its workers four times; a job needed over 180 s |

**Cause.** A lack of CPU is one more fault, and the system answers it as documented: a slow rank leaves its rows, and a job whose workers do nothing in a life fails and says so.
The scenarios demand that only their own faults have effects. Those with lives of 9 s even started first, just as the package's other tests compiled their programs.
In the sample's run two workers handed over 2.4 s after the rest, and the round was then saved with no draws, which is allowed. That did not recur in 16 more runs.

**A try that failed.** We suspected [the estimate of lateness](unsent-bytes-make-a-rank-late.md) for the first row's failure. It did not recur in 72 of those runs, on a build that traced the estimate, so we do not know what held that rank up.

**Fix.** These scenarios are marked `needsCores`. They run before anything else in their package, a few at a time. Their faults, tables, limits and demands are as they were.

**Cost.** The fault runs take up to a minute longer. Load from outside the tests can still fail them.

## A second search

We ran the suite at loads of 100 to 350 on 32 cores. To make rare schedules common, a patched lab delayed faults by up to 120 ms, and left a third or two thirds of the killed workers with unread messages, so that they reset their connections.
No output was wrong. Two failures were bugs: [a late handover](reset-delays-a-handover.md) and [the throttle](throttle-silences-a-worker.md). These are the others.

| Run | By its record | Now |
|---|---|---|
| `finished-ranks-replay-in-one-round-*`: a healthy rank left its rows | The script itself had stalled that rank's upload for 3 s, and it was the last, by 0.35 s. The first row above may have been the same | The test was wrong. The stalled ranks may be late in that round, and no other may |
| `half-are-stragglers` failed in most runs at a load of 300 | A request to a slow half is late after eight times a healthy answer's time. The healthy ranks took about 10 to 18 s for the build, and 4 s at half of that load | It `needsCores` |
| `copies-for-a-slow-maker-in-the-build` | The patched lab's fault came after 160 ms of a round of 230 | It and its two relatives need cores |
| A Python program, and `spilled-full`, passed their 180 s | Both were still saving rounds | Go programs are compiled once, outside the limit, and one job of a program runs for every four cores, not for each |
| `workers-killed-one-after-another-*`: every rank left its rows | Seven of eight deaths took seconds to notice, by our patch | Unchanged |
| A step that ends its worker ended four, not three | The first was silent for so long that it was replaced before it was killed | Unchanged |

**A try that failed.** We blamed a late fault for `half-are-stragglers`, and held the build back until the links were slow. Two runs of three still failed.

`drawn-leftover-34` had once ended with no rows changing rank, and its record was lost. It passed six times. In one of those a healthy rank was late in the build, and such a rank gets no work in the next round.
Had it been rank 5, the file that the script stalls would never have been written. We take that for the cause, and the script now stalls rank 5's first file of any probe round.
