# An old snapshot blocked every overwrite

An overwrite of an Iceberg table from a path failed if an old snapshot's manifests had been removed.

**Found by** an independent test of the clients.

**Cause.** The search for imported files opened the whole history.

**Fix.** A manifest or a list of them that is not found counts as expired.

**Cost.** [The files in it are forgotten](stale-list-still-drops-another-writers-rows.md).

**Test.** `test_an_overwrite_needs_no_manifest_of_an_old_snapshot`.
