# Giving files one schema outlasted a worker's life

The files of all of a Python job's rounds were rewritten in a single round, so a long job failed after its last step and could not be resumed.

**Found by** an independent test of the fixes to users' programs: 24 rounds of 1 MB, on workers that live 8 s at 20 Mbit/s. `08eb69c1` committed that job.

**Cause.** [The rewrite](polars-cannot-read-a-programs-output.md) was one round, and planning it again gave the same plan.

**Fix.** It takes as many rounds as it needs. A rank rewrites one file, and takes up more for a third of a lifetime or 10 s, whichever is less. It reports how far it got, and the next plan goes on from there.
A round that outlasts its workers is planned again with half the time.

| Option | Why not |
|---|---|
| One round for each of the program's | Doubles the rounds of a job that has thousands of short ones |
| So many bytes a round | The plan knows neither how fast the store is nor what a cast costs |

**A try that failed.** With an eighth of a lifetime, Python's start used up the time of workers that live 8 s. Each rewrote one file, and on a loaded machine the case ran out of its 180 s with 20 of 24 done. With a third it took 171 s and 20 rounds, against 110 s for the job with one schema, also under heavy load.

**What is left.** One file is not divided between rounds, so a worker must live long enough to read and write the largest.

**Cost.** One more saved round for every 10 s of rewriting, at whose end ranks wait for the slowest one's last file.

**Test.** `test_files_are_rewritten_in_rounds_that_take_a_part_of_a_worker_s_life`.
