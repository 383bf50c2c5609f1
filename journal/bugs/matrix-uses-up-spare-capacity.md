# A matrix in a note took the capacity of the slices after it

**How it showed.** An independent tester noted a matrix of 300 by 300, whose rows were slices of one array, and then an empty slice with room for 1,000. Without a fault, the next plan saw a capacity of 0.

**Cause.** A note keeps 16 MiB of spare capacity. Each row counted all the rows after it, so 720 KB counted as 100 MB.

**Fix.** Slices of one type whose capacity ends at one address count, read and copy that memory once (`keepSpare`).

**Test.** `TestTheRowsOfAMatrixCountTheirSpareCapacityOnce`.

**Cost.** None. Slices that overlap but whose capacities end at different places still count each on its own.
