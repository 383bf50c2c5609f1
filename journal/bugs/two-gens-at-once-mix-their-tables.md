# Two `gen`s at once mixed their tables

One of two `gen`s that began together exited with 0, and its table also had the other's files.

**Found by** an independent review, in 17 of 60 tries. [An earlier fix](second-gen-succeeds-with-anothers-rows.md) had left it.

**Cause.** Both looked, and then wrote their marks with `Put`. `finish` asked only for its own files.

**Fix.** Marks are created once, and only their own `gen` removes them. After marking, a `gen` lists again: another may have come and gone since its first look. `finish` refuses a file that is not its own.

**Tries that failed.** Refusing any file at that second listing would unmark the tables of an equal `gen` that was quick, so the files are compared. That comparison said nothing for a file of another size, which a test found.

A later test showed a refused `gen` giving back the marks of an equal one that was running. Now only one that found none gives any back.

**Cost.** Two more listings.

**Tests.** `TestOfTwoGensThatFindAPlaceEmptyOnlyOneGetsIt` and `TestAGenDoesNotFinishBesideAnothersFile`.
