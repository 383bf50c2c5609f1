# Long computed strings kill small workers

Each step of an expression keeps its own result, and only the last one counts towards a batch's size. Eight copies of a string of 1.9 MB, joined by `||`, thus take 67 MB for one row,
and kill a worker of 128 MiB. Four copies do not. The job failed after three deaths, and said to raise `--memory`.

A whole chain of `||` is now one kernel (`TestLargeTreesAndChainsOfStringsTakeLittleMemory`). That was not enough: the row of 15 MB that it makes is copied several times on its way to the store, and a worker was still killed.
The job is then [planned smaller](../smaller-before-again.md), and in the last run it finished after that one death.
Relatives killed three workers each: a `replace` that lengthens 1,024 short strings at once, a `CASE` that gives a long constant for later rows only, and 40 columns that each keep a copy of one long string.

**Fix.** A kernel reserves the bytes of its strings before it copies them.

- If several rows would take over 1 MiB, they are begun again with fewer. The operator that makes columns does the same if its rows become far larger than the last ones.
- One row may take half of the worker's memory, and its buffers are dropped afterwards. Beyond that the job fails, and says so.
- The columns that are computed of one row may take an eighth. We measured that on strings that compress well: a worker of 128 MiB wrote rows of 15 MiB and was killed at 18, and one of 256 MiB wrote 30 and was killed at 36.

**Tries that failed.** Dropping the buffers made things worse at first. A string of 57 MB that had been measured without harm now killed three workers, since the next was made before the last was collected.
So garbage is now [collected before a large buffer](large-dictionary-kills-small-workers.md) would pass the limit.

**Rejected.** The limit that an input's rows have. It is 9 MiB on such a worker, and would refuse jobs that finish.

**Cost.** The lengths of strings are added up before each copy. That was not measured. A row of a little over an eighth is refused, where it sometimes got through after a death or two.
A row just under it may still need more than there is, beside full sets or on its way to another rank. The job is then planned smaller.

**Test.** `TestRowsWhoseStringsGrowAreTakenAFewAtATime`, `TestARowWhoseStringsPassTheLimitFailsBeforeTheyAreMade` and `TestStringsThatGrowGreatlyAreAnsweredUnlessOneRowHasNoRoom`.
`make memory` runs [nine such queries](../../test/memory/testdata/long-computed-strings-kill-small-workers.py) on real workers.
