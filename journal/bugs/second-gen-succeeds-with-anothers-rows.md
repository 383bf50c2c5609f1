# A second `gen` succeeded with the first one's rows

A `gen` that began before another had published a file was let in, and one of them exited with 0 over the other's rows.

**Found by** an independent test of the second fixes. It was a regression.

**Cause.** [An earlier fix](refused-gen-blocks-its-place.md) took a place with only marks for free.

**Fix.** A mark refuses another `gen` again. One that fails without workers, and has no file, takes its marks back too.

**What is left.** The look and the mark are two steps, and with workers the mark comes with the first plan. Two commands within that moment still mix, as any two did before there were marks.

**Cost.** After a kill, even a table with no file must be removed by hand.

**Test.** `TestARefusedGenLeavesNoMarkAndNeitherDoesAFinishedOne` in `internal/programs/workload`.
