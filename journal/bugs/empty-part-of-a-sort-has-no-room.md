# An empty part of a sort has no room for one row

**How it showed.** `TestRarePathsAreExactWhateverBefallsThem` failed now and then at 46f0165c, in its job `56 sorts spill`: "a worker has no room for one row". Its rows have about 250 bytes.
It took 14 copies of the test on 4 cores to see that again, once in 65 runs.

**Wrong guess.** The job had workers of 34 MiB, a stop and a death, so we looked for a footprint that outlived a resume, or samples that never halved a part. None of that mattered: the run that we caught had one worker of 256 MiB.

**Cause.** A set that does not fit is divided into parts, and each part was a step with its own round, also if it had no rows. The last 23 rounds of that run sorted nothing.
The test now and then replaces a rank's report with one of too little room. That hit an empty part, which was divided into more empty parts, and then one of those.
A part counts as lopsided if it has 1.5 times its share of the rows, which is true of 0 among 0, and a lopsided part of under two rows fails the job.

We know of no way for a real worker to report that of an empty set. But users did pay for the empty rounds, each with a barrier and a log entry.

**Fix.** A step that sorts or groups an empty part has no round, as was so already for a join of empty tables.

The test could also have claimed that a part of one row had no room. Failing is then right, so it does not make that claim. Its draws are unchanged.

**Test.** `TestTheEmptyPartsOfADividedSetHaveNoRounds` reports a shortage for every empty part. Without the fix, a sort and a `DISTINCT` of three rows both fail.
