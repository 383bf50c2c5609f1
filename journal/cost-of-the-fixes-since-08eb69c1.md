# What the fixes since 08eb69c1 cost

[A fix once tripled the slice's time unnoticed](cost-of-the-fixes.md), so each batch of fixes is timed against 08eb69c1.

The command is `bench/run --binary bin/lockstep --repeats 1 slice:SIDE`, with the two builds in turn on 32 cores of an AMD EPYC that ran nothing else. Each run has new data, and each answer was checked.
The figures are the job's seconds: the median, and the range.

| Side | Runs | Build | Its time | 08eb69c1's | Ratio |
|---|--:|---|---|---|--:|
| `flat` | 4 | 72358332 | 11.5 (10.8 to 11.9) | 11.4 (11.2 to 12.1) | 1.01 |
| `flat` | 4 | bde2be45 | 11.0 (10.5 to 12.0) | 11.8 (10.9 to 12.2) | 0.93 |
| `flat` | 5 | b61f0a93 | 11.1 (10.6 to 12.3) | 10.7 (10.4 to 11.4) | 1.04 |
| `flat` | 5 | fa84e9bd | 10.9 (10.8 to 11.8) | 10.9 (10.5 to 11.6) | 1.00 |
| `flat` | 3 | c9323997 | 11.5 (11.2 to 12.0) | 11.1 (11.1 to 11.3) | 1.04 |
| `burst` | 3 | 2cea29f7 | 9.2 (8.6 to 9.3) | 9.3 (8.6 to 9.8) | 0.99 |
| `2GiB` | 3 | 2cea29f7 | 11.8 (11.6 to 12.7) | 11.2 (11.0 to 12.6) | 1.06 |
| `recheck` | 1 | 2cea29f7 | 14.1 | 12.5 | 1.13 |
| `recheck` | 3 | fa84e9bd | 13.7 (13.4 to 13.8) | 14.3 (13.1 to 19.1) | 0.96 |

These builds have [the checks of contents](checks-of-contents.md), [a second copy of each log entry](bugs/one-bad-log-entry-costs-saved-rounds.md) and [a listing after `_SUCCESS`](bugs/file-lost-just-before-success.md).
bde2be45 adds the exact checks of keys, flags and scratch objects, and claims that are kept twice. b61f0a93 adds two reads for each log entry. Their machine's CPU time was 0.99 and 1.02 of 08eb69c1's.
Together they cost less than the slice's runs differ by. With a recheck, the run of fa84e9bd that warmed the machine also took 19.1 s, so both builds have such runs.

A full join of `gen`'s 20 million variants and 3 million samples, on 16 workers with no limit on their links, took 2.09 s at fa84e9bd (2.04 to 2.12) and 2.04 s at 08eb69c1 (1.98 to 2.20). Those are three turns of the whole command.
Its CPU time was 1.04 of 08eb69c1's, which is above the range of that build's runs. Both builds reported the same counts of unmatched rows.

The slice is a join, so it does not show the largest cost: [what it takes to give a Python job's files one schema](bugs/polars-cannot-read-a-programs-output.md).
