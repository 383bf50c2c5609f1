# `r.write`, `r.deliver` or `r.broadcast` of about half of `r.memory` can kill the worker

A Python step that wrote or sent a table of half of `r.memory` got its worker killed for its memory.

**Found by.** An independent review of the promises.

**How it showed.** An array of 256 MiB failed the job on workers of 1 GiB. `r.save` takes the same array.

**Cause.** `r.write` builds the whole file in a buffer that grows by doubling, and the worker copies it as one message. `deliver` and `broadcast` also pass through the worker whole.

**Open.** No fix has been tried yet.

**Test.** [Its script](../../test/known/testdata/slow/write-needs-four-times-the-table.py) is expected to fail. `make known` runs it.
