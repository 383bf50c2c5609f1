# One call appended its rows twice

With no `txn`, deltalake before 1.8 took its own commit for another writer's after a lost answer, and committed the files again.

**Found by** an independent review of commits to tables, on deltalake 1.7.0. Our tests ran only 1.8.0, which knows its own commit.
A later test of the clients found the twin: a REST catalog of Iceberg answers a repeated commit with 409, and another writer compacts the files before we look.

**Cause.** A call knew its own commit only by finding its files live. deltalake's retry never let it look, and a compaction takes the files away.

**Fix.** Every commit has a record. Without a `txn` that is [the job's digest](retried-append-doubles-its-rows.md) with a number that the call draws. In Delta a second commit with the same record is a conflict, and in both formats the call then finds its own number.
The same look now follows any error of the commit, so a lost answer no longer ends in "may not have been made".

**Not chosen.** No retries inside deltalake would cost a listing of the job's files for each commit of a streaming writer, and would not mend Iceberg.

**Cost.** Two `txn` actions in each Delta commit, which the table's retention may drop. One property in Iceberg.

**Tests.** `test_deltalake_does_not_commit_again_over_the_calls_own_commit` and `test_a_call_knows_its_own_commit_after_a_compaction`. test_oldest.py runs them on deltalake 1.6.6 and pyiceberg 0.10.0 too.
