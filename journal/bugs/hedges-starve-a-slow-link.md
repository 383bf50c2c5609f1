# Transfers that shared a very slow link failed, because their own hedges took the link from them

**How it showed.** Three whole objects were moved over 64 kbit/s on a fake clock, and one call failed with "the store stopped answering". Who found it was not recorded.

**Cause.** Each was overdue, and so had three tries. None of the nine then got 32 KiB in 30 s, which is the least that ends a silence, and each that was cut off was replaced by another hedge.

**Fix.** A try that is cut off within its body counts like [one that is displaced](stalled-body-is-read-for-ever.md): after four, the call sends no more hedges.
Five such transfers now succeed. [Seven needed another fix](very-slow-transfers-are-cut-off.md): each would have little more than those 32 KiB in 30 s even without hedges.

**Test.** `TestHedgesDoNotStarveWholeObjectsThatShareASlowLink` in `store`.

**Cost.** A call whose tries have stalled four times can wait 30 s for its next, and takes one short try longer to fail.
