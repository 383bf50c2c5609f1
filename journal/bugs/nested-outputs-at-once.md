# Two jobs, one in a partition of the other, both succeeded if the inner one was slow to plan

**How it showed.** An independent review held the inner job's plan while the outer job ran. The outer `_SUCCESS` then stood over the rows of both.

**Cause.** A job looked above itself once, before its plan.

**Fix.** It looks again after the plan, so that it can be refused without leaving anything, and once more after its claim. The outer job lists its location after its own claim, so at least one sees the other.

**Test.** `TestOfTwoNestedJobsThatBeginAtOnceTheInnerIsRefused` in `internal/location`.

**Cost.** If both claim at the same moment, both may be refused. Either can then be run again, since a refused job's claim is passed over (`TestOfTwoNestedJobsThatRefuseEachOtherEitherCanBeRunAgain`).
