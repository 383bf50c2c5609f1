# An overwrite takes a table's rows only from the table itself

## The problem

A job may replace a Delta or an Iceberg table with rows that it read from that table. If the input is the table, we know its version, and fail the commit if another writer has come since.
A list of the table's files has no version, and lacks all that only the log says. We accepted such a list unless we found a reason against it, and each review found another reason:

| The list | The commit | Our patch |
|---|---|---|
| Was older than an append | [Dropped the append](bugs/overwrite-from-own-files-drops-an-append.md) | Search the history for its age |
| Was older than the history | [Dropped it again](bugs/stale-list-still-drops-another-writers-rows.md) | It must have every file that is removed |
| Was fresh, and one of two | [Failed](bugs/fresh-lists-of-a-table-fail-its-overwrite.md) | The inputs count together |
| Named an imported file | [Dropped a commit](bugs/stale-path-of-an-imported-file-drops-a-commit.md), or [failed](bugs/origin-of-an-imported-source-is-misjudged.md) | Each commit records its origin |
| Had a deleted row | [Revived it](bugs/stale-list-undoes-a-row-level-delete.md) | Compare the deleted rows |
| Lacked a partition column | [Blanked it](bugs/overwrite-from-live-files-blanks-the-partition.md) | Read each footer, and tell the command which columns it must not read |
| Lacked a default or a renaming | [Blanked or moved values](bugs/overwrite-from-files-loses-what-only-the-table-says.md) | None yet |

Two losses were still open, and four right jobs failed only after they had run. The table formats keep adding things that only the log says, so the list of reasons has no end.

## Options

| Option | Outcome |
|---|---|
| Three more checks, for defaults, column mapping and rows in memory | Not built. It is the same method that had failed six times |
| Take the table's version at the call for the list's | A stale list is older than the call |
| Replace the list by the table, with a filter for those files | Not built. The job would read other rows than it was given, and the list's age is still unknown |
| Refuse the table's files, before the job | Chosen |

An input is refused if it names a live file of the table, or anything in the table's directory outside hidden folders. The second covers dead files without a look at the history.
Another Delta or Iceberg table is always allowed, since its own log says what its files mean.

The table and a filter do all that a list did, with the same files skipped. The change removed about 260 lines of Python, a hidden flag of the command, and the record of origins.

## What it gives up

- A job that replaced a table from a fresh list of its files was right, and is refused now.
- An old list of outside files that the table once imported overwrites it like any other source, once the history has forgotten them. At first it did so at any time, so that no call would pass or fail by the age of a snapshot, but [that lost rows which we could keep](bugs/stale-list-still-drops-another-writers-rows.md). The replaced rows stay in the history.
- Rows that the caller has read into memory cannot be traced, and never could. `result.dataset()` of an Iceberg table with a dot in a name is in memory, so it carries the names of its files.
