# With `--exchange store`, a worker took a batch of an attempt that was given up, after it had begun the next.

**How it showed.** In one run of `exchanged-object-gone`, the rule *barrier* found a `shuffled` of round 2.0, 28 ms after that worker had begun 2.1.

**Cause.** A rank gets its buckets in the background, so that it can leave its own work and still serve. Through the store that goroutine runs an all-to-all, and a cancelled step did not wait for it.

**Fix.** Through the store, the step ends the fill and waits for it. No test forces the race; the rule judges every fault run.
