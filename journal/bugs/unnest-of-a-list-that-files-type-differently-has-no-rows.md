# The unnest of a list that files type differently had no rows

If two files typed `genotypes` differently, `unnest(genotypes)` gave no rows with status 0, and other uses were refused with false reasons.

**Found by** an independent review of everyday use.

**Cause.** Such a column had the type NULL, and was refused only if the plan still read it. The binder replaces a list of that type by a constant.

**Fix.** It has a type of its own, which carries the reason. A SELECT or a `UNION ALL` may pass it on, and anything else refuses it. `DESCRIBE` shows the reason.

**Cost.** An expression of such a column is refused even if the outer query leaves it out.

**Test.** `TestAColumnThatFilesTypeDifferentlyIsRefusedWhereverItIsRead` in `test/queries`.
