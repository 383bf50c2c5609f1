# Rounds that were nearly all loading grew by only 18% each, and each cost another load

**How it showed.** [An independent review](../independent-review.md) found it, as its finding 29. Drawn seed 1799135824039 needed 149 s of its 180, and 165 s on a busy machine. It runs two jobs with lives of 15 s and links of 12 Mbit/s.

**Cause.** Its workers hand over after every round, and a new one needs 6.7 s to load its partition, which `--compress off` leaves uncompressed. The cost function charges
every round for all heavy keys, and so gave the first probe round a twelfth of the rows, which took 0.1 s. A round that beats the cost function could grow by only 18%,
in case its work was hidden in its loading. So the second job took seven probe rounds where five were asked for.

**Fix.** Such a round may also grow as far as would fit if all of its time had been work, up to twice its size.

**Test.** `TestRoundsThatAreMostlyLoadingGrowQuickly` in join/internal/planner: 8 rounds, and 13 before.

**Cost.** If later rows cost far more than earlier ones, a round may outlast its workers sooner than it did, and is then planned again.

**What remained.** In one run on a busy machine the seed still took 154 s, with six probe rounds. Five loads took 33 s of its second job, which [has been mended](uncompressed-partitions-fill-short-lives.md).
