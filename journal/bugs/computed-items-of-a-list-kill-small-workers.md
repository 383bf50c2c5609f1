# The computed items of a list killed small workers

A query with `id IN (j + 0, j + 3, ...)` of 60,000 items killed three workers of 128 MiB and failed, where other clauses of its size are refused.

**Found by** an independent test of the fix for [long lists](long-in-list-kills-small-workers.md). 08eb69c1 has it too.

**Cause.** The count of a clause's terms stopped at every `IN`, as if all of its items were packed. Only literals of long lists are.

**Fix.** Every node that is left after packing counts, also those of the tested value. A literal counts once, whatever its casts. An item that reads a column counts two more for its own comparison, and at least five. Before the fix 25,000 such items ran on 128 MiB, and 32,000 killed a worker. The limit is now about 26,200.

**Wrong guesses.** We first counted the nodes of constant items at half, since they keep no kernel. But 60,000 items like `1 + 7` then passed and killed a worker, as did 43,000 bare columns at three terms each. Counting the casts of literals would have refused 500 lists of 250, which ran.

**Cost.** Literals in lists of under 256 items now count too, so a small worker refuses over 500 such lists in one clause. One long list is not affected.

**Open.** The limit is an estimate. 11,900 items like `j*j*j*j + 7` are just under it, and still kill such a worker: [a script](../../test/known/testdata/slow/clause-near-its-limit-kills-small-workers.py) shows it.
We raised the weights three times. Raising them further would refuse clauses that run, so the kernels should reserve their memory instead.

**Test.** `TestWhatAListComputesCountsAmongTheTermsOfItsClause`.
