# In a large job, workers that lost half of their packets were kept for minutes.

**How it showed.** Twenty workers of 1,000 on the grid began to lose half of their packets. They were replaced only after 132 s, in a job that otherwise takes about half a minute. Its output was exact. Who found it was not recorded.

**Cause.** We have it from reading the rules, not from a trace. Every byte that the job moves comes off every worker's lag, and 64 KiB a second keep a lag at zero, however many workers there are.
Twenty lossy workers have over a thousand links, and what those trickle adds up to more than that. So no lag grows, and no probes are asked for.

**Open.** `TestGapLossyWorkersOfALargeJobAreKeptWhileTheirTricklesAddUp` in `internal/coordinator/detector` shows it. With a fifth of that trickle, the same workers are replaced within 30 s.
No fix was tried. That rate is what spares a worker whose links are only congested. To raise it with the number of stuck links would raise it most in a large all-to-all, where congestion is usual,
and each earlier change of these rules has cost healthy workers their places. It needs runs of 1,000 workers on congested links first.

**Since then.** A join works around such workers. For programs, [one fix was tried](../one-rule-for-slow-workers.md#the-known-issues), and showed no gain.
