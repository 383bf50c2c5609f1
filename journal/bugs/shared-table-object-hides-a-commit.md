# A shared table object hid a commit

An overwrite of a table from itself dropped another writer's commit if a second thread updated the table's object while its files were listed.

**Found by.** An independent test of the fixes to commits. Release 08eb69c1 failed that call, as it should.

**How it showed.** One thread called `sql(..., tables={"t": t}, out=t, mode="overwrite")` with an old `t`, and another called `t.update_incremental()` or `t.refresh()`. The call succeeded, and an appended row was gone.

**Cause.** [An earlier fix](overwrite-from-own-files-drops-an-append.md) needed the list of files, and so asked for the version only after the listing.

**Fix.** `Reading.note` makes the listing itself and takes the version before and after it. Both must be the one that is replaced.

**Three relatives,** which 08eb69c1 has too:

- Any job could get one version's columns with another's files. An Iceberg table is now copied first. A `DeltaTable` has no cheap copy, so its first version is loaded again only if it has moved.
- A REST catalog that plans scans was given no snapshot, and so would plan its newest. It is now given the loaded one. This was found by reading, and is tested with a stand-in for the planning and not with a server.
- A Delta table could not be overwritten from its own backup, since a copy has the table's id and seemed an old version of it. Going by the directory alone would lose commits through a second mount. So a table with that id in another place is the same if its log ends where the table's does. A copy that happens to end there still counts as the table, which can only fail a call.

**Cost.** Up to four more loads of a log, for an input that has the target's id and another URL.

**Test.** `python/tests/test_versions.py`.
