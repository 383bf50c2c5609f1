# Tests that stood still under the race detector

**Problem.** CI failed because a coordinator in a test heard nothing for seconds. Three quarters of the process's time was in the kernel:
the race detector's shadow memory causes page faults, and on a virtual machine each interrupts every core that the process runs on.
Most figures are single runs on a busy machine.

| Tried | Result |
|---|---|
| Nothing | `TestAllToAll` unfinished after 60 s; the join's tests 721 s in CI, and one failed |
| Overwriting the shadow of a large buffer, not mapping it anew | 14 s and 105 s. Under load the join's tests still stalled, and one failed |
| That, and the join's tests in one process on 4 or 8 cores | No stall seen, but 170 s or more |
| **That, and a process on 4 cores for each of the join's tests** | 31 s |

We had guessed that a new allocation of ours was the cause. The simulations of a location took 170 to 220 s under the detector and 12 s
without, so they now run without it.

With all system tests at once, scenarios whose workers live for 9 s failed on an overloaded machine. The fault scenarios now run after the
others, 24 at a time. `make test` takes 12 minutes, which is over our aim of 10.

## Side by side

With queries, `make test` had grown to 831 s on 32 cores. It used 12,970 CPU-seconds, so 405 s is the least that any order could take.
Its steps ran one after another:

| Step | Took, s | Change |
|---|---|---|
| Lint, and most packages | 205 | The store's tests (180 s) and the public API's (127 s) kept the next step waiting, when the others took 98 s or less. They and the linter now run beside the rest |
| The join's tests | about 100 | Run beside the end-to-end tests, which use about five labs at a time |
| Simulations | 128 | Run beside everything at low priority, since their clocks are their own |
| Tests with servers | 195 | The end-to-end tests start first, since the others took 100 s or less |
| Fault runs | 186 | None. They now also wait for Python's tests, which had ended in time only by luck |

Python's tests took 308 s in four processes, and now get eight on 32 cores. Collecting garbage less often saves the simulations nearly half of their CPU:
300 seeds took 19.8, 14.0 and 11.2 CPU-seconds with a `GOGC` of 100, 400 and 1,600, and one test of a location 6.7, 4.6 and 3.3.
From these figures we expect about nine minutes. That is an estimate, since no quiet machine was free when the order was changed.

`make quick` leaves out the race detector, servers, Python, the simulations of a location, all but one of the join's tests, and five tests that take long.

## An independent review of the new order

No test was lost. But the steps that take turns depend on each other, so after a failure `make -k test` leaves out the later ones, and the fault runs. Run those by name.

The review ran as an ordinary user, with Debian's Python and an empty environment, at a load of 500 to 1,200. That says nothing about the nine minutes. One test [depended on the environment](what-makes-the-same-job.md).
`TestEveryFrameArrivesWhicheverPairsCanPunch` lacked routes after a minute. Alone it takes 6 s, and 13 s of CPU. It passed in four runs of four that each had half a core, and failed in four of four with a quarter.
Our first guess was a tunnel's lost hello, since its leader ignores invitations for a minute. But one of those runs failed with no invitation ignored for as long as 20 s. In each, workers gave up a silent relay over 200 times, and the relays run in the same starved process. The test is unchanged.

At a load of about 500, 26 fault runs failed. 19 Go programs had begun no job after their 180 s, and were presumably still compiling from an empty cache. Two Python programs also ran out of that time, and two jobs outlasted workers that live for 9 s.
In two the slow rank was not overtaken in full, and in one a healthy rank left its work. None reported a wrong answer as a success. We ran them once more, unchanged, at a load below 80 and with a warm cache, and all passed in 190 s.

## One budget of cores

**Problem.** CI refused two of four submissions for tests that pass alone. Eight limits each sized themselves to the whole machine: `make -j`, `xargs -P`, `pytest -n`, `go test`'s packages, and four semaphores inside tests.
Together they ran several times as much as there were cores, so a test on a real clock could be starved. A failure also left out the later stages, and its message was hard to find.

**Design.** [test/ci](../test/ci/main.go) replaces the order above. It takes the cores of its own affinity, and pins each test process to some that no other has. A package of many long tests has a process for each test, and Python one for each file.
The tests that run several jobs in one process share out that process's cores with the same [budget](../test/cores/cores.go). They count cores, and do not pin their jobs.

We considered a lock file for each core, which every test would take for itself. That needs a call in hundreds of tests and a twin in Python, and leaves compilers and linters outside the budget. We did not build it.

**Figures.** Both runs had all 32 cores, beside eight other users' builds and benchmarks, at a load of 50 to 1,200. Go's cache had the libraries. No run on a quiet machine is recorded here.
"Held" is a job's time multiplied by its cores. The suites overlap, so their times do not add up.

| Suite | First run: from, to, s | Held | CPU-s | Second run: from, to, s | Held | CPU-s |
|---|---|--:|--:|---|--:|--:|
| Builds | 0-84 | 1,640 | 446 | 0-52 | 1,544 | 442 |
| Linters | 0-598 | 1,294 | 732 | 357-456 | 878 | 447 |
| Fixed fault runs | 155-563 | 13,056 | 2,797 | 54-357 | 9,696 | 2,626 |
| Python | 563-1,735 | 8,108 | 4,651 | 357-937 | 5,330 | 2,441 |
| Simulator | 654-768 | 1,104 | 418 | 490-577 | 790 | 405 |
| Programs under faults | 880-1,094 | 2,736 | 557 | 767-977 | 2,520 | 361 |
| End to end | 999-1,406 | 5,616 | 1,411 | 835-1,134 | 3,538 | 1,384 |
| The engine's joins | 1,221-1,448 | 5,160 | 1,427 | 496-1,226 | 3,864 | 1,352 |
| The public API | 1,423-1,483 | 912 | 155 | 1,114-1,183 | 864 | 155 |
| **All** | **1,735** | 50,124 | 15,989 | **1,226** | 37,406 | 12,994 |

No test of either run failed for its timing. In the first, seven packages did not build, because Go's cache was trimmed meanwhile. In the second, four tests failed for changes of that hour.

**What changed between the runs.**

- `uv` installs no bytecode, and this environment has `PYTHONDONTWRITEBYTECODE`. So every Python worker compiled pyarrow and pandas anew: 1.7 s to import them, against 0.5 s. Python's tests took half the CPU with `--compile-bytecode`.
- The end-to-end tests used a quarter of their four cores, and got two.
- The tests had waited 70 s for Go's linter, which became an ordinary job.
- Long jobs start first. In the first run, one file of Python's tests began late and took 1,125 s.

The other users' load differed too, so only the first has a gain of its own. From the start, the command and the S3 server were built once for all tests.

**Cost.** Cores that a waiting test holds are idle: jobs used a third of what they held. The fixed fault runs are the largest part of that, and we left them so, since a starved worker is a fault that they do not allow for.
