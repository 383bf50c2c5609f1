# A job and its copy can stall each other if both are resumed at once through one rendezvous

**How it showed.** An independent tester stopped a join, copied its location, and resumed both with the same `--rendezvous`. In 4 of 28 pairs, one got nowhere until its round timed out. With a rendezvous each, none of 27 did. No wrong output was seen.

**Cause.** Both have one job id and resume at the same log entry, so their workers have the same names. The rendezvous keeps one roster for them, in which they displace each other. They may also link. Only the round's totals would then show that a rank had the other run's rows.

**Fix.** It was first left open, in the belief that it only stalls and that a fix would change every service. Both were wrong: see [job-takes-replies-from-its-copy](job-takes-replies-from-its-copy.md).
