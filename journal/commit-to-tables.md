# Committing to a Delta or an Iceberg table

## The problem

A lab keeps all nights in one table. To add a join's result, a user read it and wrote it again with the table's library. Every row passed through one machine, and a retry doubled the night.

## Who gives the files the table's form

| Option | Outcome |
|---|---|
| Commit a job's ordinary files, as pyiceberg's `add_files` does | Not built. The types would have to match already, which pandas' nanoseconds and a sum's `DECIMAL(38,0)` do not. The files carry their inputs' field ids, which mean other columns in this table. There is no `day(t)` or `bucket(k)` |
| Wrap the job in a query of casts | Not built. A join is no SQL text, and a cast may round |
| Convert in the sink, by a description of the table | Chosen: [`internal/data/fit`](../internal/data/fit/fit.go). It serves joins and queries alike |

Its rule is that a value is written only if the table's type holds it exactly. Types that cannot match are refused when the job is planned. A NULL or a number that does not fit fails the job, and nothing is committed.
NOT NULL cannot be judged beforehand, since nearly every Parquet column is declared nullable. A column whose bytes stay the same keeps its dictionary, and its chunks may still be copied.

The submitter reads only footers. pyiceberg's own summary of a footer passes over a row group without bounds. Our writer omits bounds at a NaN or a very long string, so that would give a file false ones. We drop the file's bounds instead.

Delta's constraints, invariants and generated columns are in Spark's SQL. Ours is DuckDB's, and a check that means something else is worse than none, so such tables are refused.

## Once for each txn

The job's location is `lockstep-HASH-N` inside the table, with the hash of the table's id and the txn. So no file is moved, and the same call finds the job again. The commit records the txn, and holds only on a version that lacks it.

| Question | Answer | Why not the obvious |
|---|---|---|
| Delta's record | A `txn` action with an application of its own | One application has one rising version, and nights are backfilled in any order. It is [dated so that it never expires](bugs/delta-txn-expires.md) |
| Iceberg's record | A property of the table | A snapshot's summary expires |
| A conflict in Iceberg | Our loop looks at the txn again | pyiceberg retries an append by itself, and both callers would commit. So its catalog is wrapped, and it never sees the conflict |
| The location has another job, as after a query was corrected | The next N | `--overwrite` could remove files that a paused caller is about to commit. The command refuses it for such a name |
| Files are missing, or the job is over a day old | The next N | A vacuum removes files that no commit names, by default after 3 days in Iceberg and 7 in Delta, and could do so during our commit |
| Another writer appends during an overwrite | The later commit wins | If the job has read the table itself, it fails, since that writer's rows would be lost |
| Tidying after the commit | None | A second caller's coordinator removes files that its log does not commit, so the log must stay |

## What went wrong

- We expected callers that share a job all to see it end. With three at once, 11 of 18 calls raised `Failed`, because another had taken the job over. Each night was there once. They now wait for `_SUCCESS`, and resume the job if that does not come.
- We trusted deltalake's overwrite. Spark leaves `é` in the log's paths as it is, deltalake 1.8 writes `%C3%A9` in the removal, and the old file stayed in the table beside the new. Only a table written by Spark showed it. A removal is now refused unless its path would be spelled the same.
- Removing files one by one cannot name a deletion vector. deltalake's partition filters can, but they list each column's values by themselves. They are used where they take in no other partition, and single removals otherwise.
- 400,000 of 2 million rows seemed wrong in Iceberg. pyiceberg 0.12 gives an empty list for a NULL list of structs, also after its own `append`. DuckDB found the files right.

## Other readers

`make interop-commits` has Spark 4.0.1, with Delta 4.0.0 and Iceberg 1.10.0, read 17 columns after each mode, under identity partitions and five transforms, whole and through filters. It gave the same rows as deltalake and pyiceberg.
It also covers tables that Spark made, with deletion vectors and both kinds of column mapping, and Spark's `VACUUM`.

## Time

[`bench/commits.py`](../bench/commits.py) joins `gen`'s tables into a directory and both tables in turn, and compares their rows. These are seconds for the whole call, and in brackets the part outside the job.
The 32 cores had a load of 130 to 190 from other work, so only the brackets tell much.

| Rows, workers, files | Directory | Delta | Iceberg |
|---|---|---|---|
| 100,000, 4, 4 | 0.52, 0.70, 0.46 (0.05 to 0.07) | 0.61, 0.61, 0.57 (0.09 to 0.15) | 0.62, 0.63, 0.75 (0.13 to 0.16) |
| 20 million, 8, 8 | 8.37, 5.97, 2.41 (0.06 to 0.07) | 6.18, 7.46, 1.85 (0.10 to 0.19) | 6.63, 4.81, 1.69 (0.12 to 0.15) |
| The same by chromosome, 264 files | 5.72, 5.34, 8.11 (0.05 to 0.08) | 6.19, 5.44, 6.22 (0.69 to 0.77) | 7.02, 6.63, 8.31 (0.95 to 1.14) |

A commit costs 2 to 4 ms a file. A call whose txn is committed returns in 0.02 s or less. S3 was not timed.

## An independent review

It checked these promises: a txn is committed once, a call that returns has committed, a reader sees a night whole or not at all, another writer's rows stay, and no committed file is removed.

Each of 12 nights of 200,000 rows was called five times, mostly two at once, on both formats, on a directory and on versitygw. Workers, coordinators and callers were killed or frozen, at a load of 200 to 350 on 32 cores.
Beside them ran another writer, a reader, and Delta's compaction, checkpoints and vacuums or Iceberg's expiry of snapshots. Uncommitted files were kept for an hour. The run was made before and after the fixes below, with one seed.

| Run | Calls | Returned | Raised | Killed | Faults inside jobs | Readings | Wrong |
|---|---|---|---|---|---|---|---|
| Before | 240 | 208 | 0 | 32 | 175 | 167 | 0 |
| After | 240 | 211 | 0 | 29 | 159 | 221 | 0 |

Three of the 32 were not meant to die. They were frozen just as the test's shell ended, and a stopped `sleep` died of SIGHUP in the same way.

| Found | Outcome |
|---|---|
| `result.dataset()` raised for a Delta table that allows deletion vectors, and was refused as the next job's input | It is now made from the commit's files. Under column mapping it says why it cannot be |
| For a repeated txn in Iceberg, it took the table's present names, which a renamed column does not have in the files | It has the files' own schema |
| Only a race tested the text by which a caller knows a takeover | A test forces one. The report's `unsure` would not do: an outage of the store sets it too |
| An overwrite from a list of the table's own files drops what another writer appends meanwhile | Documented, since a list names no version. [Fixed later](bugs/overwrite-from-own-files-drops-an-append.md) |
| After a rollback, the txn still counts as committed | Documented, and [later refused](bugs/txn-is-called-committed-after-a-rollback.md) |
| A partition's text must fit a directory's name, and the message calls the column `p0` | The limit is documented |
| A file removed between the reading of footers and the commit leaves the table unreadable | Only a vacuum below the documented retention does that, and no check could close the gap. [Such a commit is now undone](bugs/vacuum-during-a-commit.md) |
| Iceberg's `truncate` of a type's least values leaves the type. The commit fails for `int` and decimals. A `long` wraps, and pyiceberg's filter then misses the row | [Fixed later](bugs/iceberg-truncate-leaves-the-type.md) |
| pyiceberg cannot round up a bound whose 16th character is U+D7FF, and the commit fails | Fixed with it |

These held: filters on the extremes of 17 kinds of column, also inside a struct, in deltalake and pyiceberg, and of seven in Spark; partitions of each type under replacement, checkpoint and vacuum; 70 pairs of integer and decimal types at their limits;
sorts, groups and joins of 2.5 million rows in 256 MiB; empty results in each mode; odd characters in the table's path; and replacing partitions of Spark's tables with position deletes or deletion vectors.
