# `r.write`, `r.deliver` or `r.broadcast` of about half of `r.memory` can kill the worker

A Python step that wrote or sent a table of half of `r.memory` got its worker killed for its memory.

**Found by.** An independent review of the promises.

**How it showed.** An array of 256 MiB failed the job on workers of 1 GiB. `r.save` takes the same array.

**Cause.** `r.write` builds the whole file in a buffer that grows by doubling, and the worker copies it as one message. `deliver` and `broadcast` also pass through the worker whole.

**Fix.** `r.write` builds its file in a mapping that grows without a copy, and gives each part back once the worker has taken it. `broadcast` and `deliver` pass large values in pieces of a sixteenth of `r.memory`, as `r.save` does.

**A wrong guess.** That was not enough for a table of integers. The check of whether pandas would round them cast each column twice, whole. It now takes a million values at a time.

**Cost.** Each `deliver` makes one reduction more, by which the ranks agree on the number of pieces. That was not timed. A step that writes still needs room for its table and one copy of the file.

**Test.** `test_a_step_can_write_or_send_half_of_its_memory`.
