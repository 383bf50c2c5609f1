# The simulator allowed one wrong verdict on a straggler in 250 seeds.

**How it showed.** An independent review ran 2,000 seeds without the allowance, and found a worker that was replaced when all were slow alike.

**Cause.** The same [short patience](bug-clean-run-replaces-a-healthy-worker.md) that cost workers in clean runs.

**Fix.** The longer one. The simulator now fails on any other such verdict than the one below, and names the seed.

**Test.** The `TestSeeds` tests in `internal/sim`, with `-seeds 2000`.

**Cost.** As in that entry.

**Open.** Of 32,000 runs, 8,000 seeds of each test, one still has such a verdict: `-run TestSeedsWithWorkThatChangesRank -first 2308 -seeds 200`. One worker of five had been ten times slower than the others
for 5 s when all became as slow. Three of them then stayed idle until the verdict, so the heartbeats were those of two stragglers among five workers, which must be replaced. We see no rule that tells the two apart.
That seed is listed as an expected failure.
