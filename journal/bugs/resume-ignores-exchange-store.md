# The round at which a job resumes ignores `--exchange store`

A job that was resumed with `--exchange store` still sent its current round's rows between workers.

**Found by.** An independent review of the promises.

**How it showed.** With slow relays, the resumed job took 18 s, and a new one 2 s.

**Cause.** The way of the exchange is a part of the logged plan, and a resume plans a round again only for other ranks or less memory.

**Fix.** A logged plan names the exchange that it was made for. If it goes by the workers' memory, as those of joins and queries do, it is planned again for another. Neither the coordinator nor the planner takes that for a round that was too long.

**Cost.** One more plan and log entry in such a resume. Plans without the new field open as before.

**Test.** `TestAJoinThatIsResumedWithAnotherExchangeUsesItAtOnce`, in both directions.
