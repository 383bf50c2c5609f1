# A refused night blocked its table

A job that was refused after its claim left a folder for which every job on the table around it was refused.

**Found by.** An independent test of the operator's tools.

**How it showed.** Each night wrote to `all/night=N`. One was refused for `--require-direct`. From then on `all` could not be read, though status 2 promises that nothing has changed. Release 08eb69c1 has the bug too.

**Cause.** A refused job's claim and log stay, since a late removal could take another job's. The reader of a table took anything in `_lockstep/` for an unfinished job. So did `verify`, which has a reader of its own.

**Fix.** The reader asks `location`, as a command does, whether every job there was refused. `verify` shares no code with it, and goes by the jobs' reports. A folder whose claim is lost or damaged still refuses the table, and so does one in which the table finds a job's file.

**Cost.** A few reads for each folder that has `_lockstep/` and no `_SUCCESS`.

**Test.** `TestAJobThatWasRefusedDoesNotBlockTheTableAroundIt` in `test/endtoend`. Its first form used `--require-direct`; a step that refuses needs no network.
