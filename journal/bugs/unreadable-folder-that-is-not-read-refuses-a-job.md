# A folder that no job needed refused it

A folder that the user could not open, such as `.hive-staging` or `lost+found`, refused a job even if it was hidden or outside the glob.

**How it showed.** An independent test ran joins as an ordinary user. It also found that a new output in a drop box was refused once, and then succeeded.

**Cause.** A listing entered every folder before hidden names and globs were applied. A new folder's name was synced by opening its parent.

**Fix.** Whoever lists says which folders it can do without, and such a one is passed over if it is barred. A table can do without hidden folders and those that its glob cannot enter, but not without a log such as `_delta_log`. Where a parent may not be opened, all file systems are synced.

**What else was weighed.** Passing over every barred folder would have lost rows silently.

**Cost.** One more `open` for each such folder. In a drop box, the sync waits for other programs' writes too: 4 s on a busy machine.

**Test.** `TestAFolderThatMayNotBeOpenedRefusesOnlyATableThatMayNeedIt`, `TestALocationMayHaveABarredHiddenFolderOrLieInADropBox`.
