# Tests that fail by chance, outside the fault scenarios

## The problem

About two of nine runs of all of CI had failed, each for another cause, and each after several clean runs. A run has over 2,000 tests, so one in nine fails even if the average test fails once in 20,000 times.
[Plain repeats](fourth-independent-check.md) had found little. So we made rare events common, and read the tests for what they leave to chance.

## The noise

Each test ran by itself, from binaries that were built once, about 14 at a time on six cores. The next was always the one that had had the least CPU for its weight. New tests, tests with real clocks and tests with faults weighed most. The loop is not in this repository.

| Noise | How |
|---|---|
| A host that stalls | `SIGSTOP` to all of a test's processes, or to one, for 0.02 to 1 s, every 0.3 to 3 s |
| A slow disk | A sleep of up to 1 s before some `fsync` calls, added with `go build -overlay` |
| A late worker | The same before some steps: at first a tenth of them for up to 1.2 s, later a third for 0.6 to 1.7 s |
| A slow cold start | Twenty times as often |

The first pass made 150,000 runs of 1,655 tests, in 13,000 CPU-seconds. Cheap tests had nearly all of those runs, and most of the costly ones had one or two.
The second, with the later workers, made 10,000 runs of 790 tests in 5,000 CPU-seconds. It had nearly every test that starts a job, but not `TestRandomTables`, and only a part of Python's.

## What failed

| Test | Cause | Now |
|---|---|---|
| `TestAStandbyDoesNotRunAJobAgainWhoseOutputWasMovedAway`, twice under load | **The product.** A job's report gets 1 s to be stored. Without it the standby sets out to take over, 3 s after the job. If the output was moved while it read the log, it exited with 1. A moment earlier or later it exits with 0 | A standby whose takeover fails looks whether the location is still claimed. With the move aimed at that window, 20 of 48 runs failed before, and none after |
| `TestAJobKeepsToItsRequestsAndBytes`, 3 of 18 with late workers | **The test.** It allowed for deals, but not for the second servers that read a late worker's rows, nor for aborting the twin of an upload whose first request was hedged | Each allowance follows a count in the report or in the proxy's record, and is zero in an undisturbed run. 24 of 24 passed under stalls |

The second passed its one run in the loop. We found it by printing its figures beside its limits: it had no request to spare. **For a test with a threshold, look at the margin. A pass says little.**
The drawn queries have room: 14 lost a worker and 7 spilled, where 2 of each must, and 1 had an excuse, where 4 may.
`TestEveryKindOfNAT` lets a hundredth of the bytes between cones be forwarded. Under stalls none were, in over 40 jobs.

## Chance that was taken out

- **Only twelve of the Python packages that CI installs had versions.** NumPy, uv, the wheel's builder and about 40 more followed the index, and so did what a test deploys to the emulator of Lambda. `python/constraints-test.txt` now has all.
- **`columnartest.Seeded` took its seed from the system,** in seven packages. It now depends on the test's name and on how often that has asked, so `-count` still draws new rows.

The product's own draws remain, such as each job's seed for hashing, and so does the order of events. `test/pairs` and the drawn joins therefore try new cases in every run. If one fails, it has most likely found a bug.

## False alarms, and wrong guesses

- A sleep in `fsync` breaks tests under `synctest`: it reorders a simulation, or waits for a clock that an open socket holds still. Noise must leave fake clocks alone.
- A binary that is built with an overlay is another build than the one that a test deploys, so `test/lambda` ran without noise.
- A delay in a third of all steps makes the jobs of 300 rounds outlast their tests' patience.
- Removing files from Go's cache fails the builds that are under way, also those inside tests.
- We expected the engine's tests of rounds' labels and of replacements to break with late workers. None did.
