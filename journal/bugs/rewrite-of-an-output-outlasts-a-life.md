# Giving files one schema outlasted a worker's life

The files of all of a Python job's rounds were rewritten in a single round, so a long job failed after its last step and could not be resumed.

**Found by** an independent test of the fixes to users' programs: 24 rounds of 1 MB, on workers that live 8 s at 20 Mbit/s. `08eb69c1` committed that job.

**Cause.** [The rewrite](polars-cannot-read-a-programs-output.md) was one round, and planning it again gave the same plan.

**Fix.** It takes as many rounds as it needs. A rank rewrites one file, and takes up more for an eighth of a lifetime or 10 s, whichever is less. It reports how far it got, and the next plan goes on from there.
A round that outlasts its workers is planned again with half the time.

| Option | Why not |
|---|---|
| One round for each of the program's | Doubles the rounds of a job that has thousands of short ones |
| So many bytes a round | The plan knows neither how fast the store is nor what a cast costs |

**What is left.** One file is not divided between rounds, so a worker must live long enough to read and write the largest.

**Cost.** One more saved round for every 10 s of rewriting, at whose end ranks wait for the slowest one's last file.

**Test.** `test_files_are_rewritten_though_that_takes_longer_than_a_worker_lives`.
