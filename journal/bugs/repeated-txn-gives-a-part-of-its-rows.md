# A repeated txn gives a part of its rows

After a compaction, the result of a repeated txn silently gave only those of its files that were left.

**How it showed.** An independent review of commits to tables found it. The result said 3 rows, and its `dataset()` gave the next step 2.

**Cause.** `files()` returned the live files in the txn's directory, whatever their number.

**Fix.** It adds up the rows in their footers, and raises unless they are the txn's.

**Test.** `test_a_repeated_txn_gives_all_its_files_or_none`.

**Cost.** `files()` and `dataset()` of a commit read each footer.
