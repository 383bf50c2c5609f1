# A resume with less memory dies of its saved build

A join that was begun with 4 GiB and is resumed with 256 MiB has its workers killed, though a new job of 256 MiB succeeds.

**Found by** an independent test of the engine. 08eb69c1 has it too.

**Cause.** Probably the saved build outgrows the worker as it is loaded, before it reports an overflow. That is not confirmed. With the saved state deleted, the resume rolls back and is exact.

**Open.** No fix has been tried yet. `make known` runs the script of this name.
