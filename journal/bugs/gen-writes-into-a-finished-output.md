# `gen` wrote into a finished output

`gen --out` a folder of a finished output added rows to it for every reader that takes all folders.

**Found by** an independent review of the operator's tools. Release 08eb69c1 has the bug too.

**Cause.** Jobs refuse such a location, but `gen`'s tables are no job's output.

**Fix.** `gen` puts its tables' place to the same check.

**Cost.** A look at each directory above the tables.

**Test.** `TestNoTableIsMadeInAFinishedOutput` in `cmd/lockstep`.
