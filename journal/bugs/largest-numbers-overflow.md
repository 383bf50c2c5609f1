# The largest values of `--rounds`, `--lifetime` and `--nat-timeout` crashed or refused a job

**How it showed.** An independent review gave each numeric flag its extremes. `--rounds 9223372036854775807` ended in a division by zero. The longest `--lifetime` gave
certificates that had expired in 1734. The longest `--nat-timeout` was refused as a lack of namespaces. A dry run with `--lifetime 1ns` did not end.

**Cause.** The number of rounds had no bound, a sum of durations overflowed, and the kernel takes no timeout of more than about 24 days.

**Fix.** The planner asks for no more rounds than the larger table has rows. A lifetime counts as 100 years at most, and a gateway's timeout as the longest that any kernel takes.

**Test.** `TestNoMoreRoundsAreAskedForThanThereAreRows` in join/internal/planner, and `TestTheLargestTimesMeanNoLimit` in test/cli.

**Cost.** None. A dry run still takes time in proportion to the rounds that it foresees.
