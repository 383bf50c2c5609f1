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
