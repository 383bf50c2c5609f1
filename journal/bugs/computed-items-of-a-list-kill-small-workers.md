# The computed items of a list killed small workers

A query with `id IN (j + 0, j + 3, ...)` of 60,000 items killed three workers of 128 MiB and failed, where other clauses of its size are refused.

**Found by** an independent test of the fix for [long lists](long-in-list-kills-small-workers.md). 08eb69c1 has it too.

**Cause.** The count of a clause's terms stopped at every `IN`, as if all of its items were packed. Only literals of long lists are.

**Fix.** Every node that is left after packing counts, also those of the tested value. A literal counts once, whatever its casts. An item that reads a column counts two more for its own comparison, and at least five. Before the fix 25,000 such items ran on 128 MiB, and 32,000 killed a worker. The limit is now about 26,200.

**Wrong guesses.** We first counted the nodes of constant items at half, since they keep no kernel. But 60,000 items like `1 + 7` then passed and killed a worker, as did 43,000 bare columns at three terms each. Counting the casts of literals would have refused 500 lists of 250, which ran.

**Cost.** Literals in lists of under 256 items now count too, so a small worker refuses over 500 such lists in one clause. One long list is not affected.

**Test.** `TestWhatAListComputesCountsAmongTheTermsOfItsClause`.

## Clauses just under the limit

11,900 items like `j*j*j*j + 7` were just under the limit, and still killed such a worker. We had raised the weights three times by guessing. This time we measured eleven kinds of clause.
Most took about 850 bytes a term, where we had reckoned with 700, and a worker has about 600. A list of two literals took 21 KB, for its hash table.

**Fix.** Nodes are smaller: 360 to 660 bytes a term. A column or a constant keeps one vector fewer, the operands of an `OR` share one, and a worker has one node for each column. In a large tree, a hash table is only as large as its list needs.
The limit is a fifth lower, and now counts the clauses that a worker runs together. Items of lists count less, so the lists that had run are still accepted.

**Wrong guesses.** Two clauses of about 130,000 terms seemed to run, but the files' statistics had ruled out all rows. An `OR` of string comparisons still killed workers after we gave it fewer rows at a time.
Each comparison had its own cache for a dictionary's entries, which our measurement had missed, since it did not run the clause as a filter. A tree now has at most 64 such caches.

**Filters of a join.** Their long lists are packed too. A list of 65,000 items on each side, which is as long as a command line allows, killed no worker of 128 MiB before that. The test is `TestALongListIsPackedAndKeepsItsItems`.

**Cost.** Clauses of 104,858 to 131,072 terms are now refused on 128 MiB. A clause with over 64 separate functions of dictionary columns computes the rest for each row.

**Test.** `TestNoKindOfClauseTakesMuchMemoryForItsTerms`. `make memory` runs [four clauses at the limit](../../test/memory/testdata/clause-near-its-limit-kills-small-workers.py) on real workers.
