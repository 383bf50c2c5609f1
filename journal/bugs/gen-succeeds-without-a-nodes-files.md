# `gen` succeeded without one node's files

If a launcher's node lacked the shared mount, `gen` wrote that node's files into the empty mount point and exited with 0.

**Found by** an independent review of the operator's tools. Release 08eb69c1 has the bug too.

**Cause.** Its steps publish their files themselves, and its last plan did not look for them.

**Fix.** It now lists them, and fails by the name of one that is missing. The tables stay [marked as unfinished](interrupted-gen-leaves-half-a-table.md).

**Cost.** Two listings.

**Test.** `TestATableThatLacksAFileIsNeitherReadNorAddedToByAnotherGen` in `internal/programs/workload`.
