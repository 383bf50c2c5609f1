# `verify` plans too few rounds for small workers

`verify --workers 3 --memory 64MiB` gives up with status 2 on 2 million rows, since a worker "has no room for what it sends".

**Found by** an independent test of the operator's tools.

**Cause.** By our reading, its plan gives the index a quarter of the whole memory, and leaves out the process's fixed part and the replay buffer.

**Open.** No fix has been tried. It could count rounds by what is left for the index and the sending together.

**Test.** `test/known/testdata/slow/verify-plans-too-few-rounds-for-small-workers.py`, which is expected to fail.
