# An `IN` list of about a megabyte kills workers of 128 MiB

A very long `IN` list killed small workers.

**Found by.** An independent review of the promises.

**How it showed.** 2,000 rows were filtered by 165,000 integers, on workers of 128 MiB.

**Cause.** It is inferred from the code. Each value is a node of the round's plan, which every worker decodes and compiles, and no budget allows for that.

**Open.** No fix has been tried yet.

**Test.** [Its script](../../test/known/testdata/slow/long-in-list-kills-small-workers.py) is expected to fail. `make known` runs it.
