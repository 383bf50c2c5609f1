# Sums in the order of a map are mixed up

A Go step that calls `AllReduce` for each entry of a map adds different counters together, since each rank has its own order, and this cannot be told from a right program.

**Found by** an independent review of users' programs. The job ended with status 0.

**Why no fix is possible.** Lockstep is given only the numbers, from one line and one goroutine. A right program with sorted keys, whose ranks happen to hold those numbers in that order, makes exactly
the same calls. Go has no setting that fixes the order of a map. So nothing was built, as for [sums on other lines](sums-in-another-order-are-mixed-up.md).

**What to do.** Sort the keys, or reduce the whole map in one call.

**Test.** `test_equal_collectives_in_different_orders_are_not_mixed` has such a loop, in Python and with a fixed order for each rank, so that it does not depend on chance.
