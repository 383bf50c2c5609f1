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
