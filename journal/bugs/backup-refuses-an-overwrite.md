# A backup refused an overwrite

An `--overwrite` was refused if the earlier output got a `cp -al`, a `chmod -R` or a `chown -R` while the command planned.

**Found by.** An independent test of the fixes to overwrites. Release 08eb69c1 does not have the bug: [one of those fixes](paused-overwrite-replaces-a-later-output.md) made it.

**How it showed.** The command ended with status 2, saying that another job had been run or restored.

**Cause.** A restore was known by change times, which links and modes move too.

**Fix.** A change time no longer counts if the location is the same directory, has gained and lost no entry, and the job's folder or `_SUCCESS` was born before the command. A restore by copying gives new births, and one by moving or linking gives the location new entries.

| Other options, reasoned only | Why not |
|---|---|
| Read the times before the plan | That only shortens the time in which a backup refuses the command |
| Note the job's inodes as the command is given | A file system may give the same ones to the restored copy |

**Without times of birth**, as on a ramfs and some NFS, such a command was still refused. A command now notes, as it is given, when its location last gained or lost an entry, and a sum of the names in `_lockstep`. If both are the same later, the same jobs were there. We first noted only the two folders' times, but two outputs that were made in one tick of the kernel's clock then passed for each other. `TestABackupIsToldFromARestoreWithoutBirths` shows it on a ramfs.

**Test.** `TestAnOverwriteTellsABackupFromARestore` in `internal/location` has three harmless commands and six restores.
