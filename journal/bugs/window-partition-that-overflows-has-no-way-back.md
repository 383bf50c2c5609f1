# A window's partition that overflows has no way back

A window spills its largest partition a dozen times and fails, if that has far wider rows than the others or the job was resumed with less memory.

**Found by** an independent test of queries.

**Cause.** `lowerWindow` chooses once between whole partitions and segments, by counts of rows and the memory of that moment. After that, `divide` can only cut by more bits of the hash. `weighGroups` chooses two passes for a median in the same way.

**Open.** No fix has been tried. A lopsided part could go back to segments, as `sortAgain` does for a sort.

**Test.** `test/known/testdata/slow/window-partition-that-overflows-has-no-way-back.py`, which is expected to fail.
