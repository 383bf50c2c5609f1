# An `IN` list of about a megabyte kills workers of 128 MiB

A very long `IN` list killed small workers.

**Found by.** An independent review of the promises.

**How it showed.** 2,000 rows were filtered by 165,000 integers, on workers of 128 MiB.

**Cause.** Each value is a node of about 200 bytes in the round's plan, which every worker decodes and compiles, and no budget allows for that.

**Fix.** After optimizing, a list of 256 items or more keeps one node for each form of constant, and the others as text. They are expanded one at a time as the list is compiled. A large list's hash table is also fuller.
Planning the round with less memory had not helped, since the plan itself was too large.

A relative showed while we tried other long queries: a sum of a `CASE` with 8,000 branches killed such workers too, because each node keeps a vector of 1,024 values. A tree of over 1,024 nodes now takes fewer rows at a time, and a condition is no longer compiled twice.

**Rejected.** Packing a list as it is bound would hide its items from the code that gives durations and categories their meaning.

**Cost.** Such a tree is slower for each row. Its nodes and their kernels still take about 700 bytes each, and an `OR` of 60,000 comparisons still killed such workers. So a clause is refused if it has over 1,024 terms for each MiB of a worker, or fewer below 128 MiB.

**Test.** `TestAPackedListTakesAWorkerAFewBytesForEachItem`, `TestAClauseThatWouldFillAWorkerIsRefusedUnlessItsValuesAreInAList` and `TestLargeTreesAndChainsOfStringsTakeLittleMemory`. `TestLongListsOfEveryFormHaveAllTheirItems` compares the answers with DuckDB's.
