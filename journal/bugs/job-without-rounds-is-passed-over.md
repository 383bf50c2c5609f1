# A job that was committed without any round could be passed over, and then remove files under `_SUCCESS`

**How it showed.** An independent review checked [the argument](../../docs/location.md#the-rules) that a job saves a round before it removes anything. A program's first plan may commit the job at once.
In the simulation of a location such a job was refused, went on all the same, and was paused before it removed the earlier job's files. That job took the location back and published, and the files were then removed.

**Cause.** Only a saved round counted as a sign that a job may be publishing.

**Fix.** A commit counts too, in the one test that all callers use. So it is also too late to refuse such a job once its log has begun.

**Test.** `TestAJobDoesNotRegainItsLocationFromOneThatIsCommittedWithoutARound` in `internal/location`.

**Cost.** None.
