# A job that was refused for its links kept the location

**How it showed.** An independent review ran a join with `--overwrite --require-direct` behind symmetric NATs. After its status 2, the finished job's own command was refused. An empty location likewise refused every other command.

**Cause.** Links can be tried only once the claim and the log are written, and nothing took those back.

**Fix.** A command and `status` pass over a job whose report says that it was refused, if it saved no round and nobody has taken it over since. They find the job whose output is there, or a free location. The claim stays, since a late removal could take a later job's.

**Open.** An unfinished job that the refused one was told to overwrite stays displaced, and its command begins again: workers get ranks only from a log, and the sweep before that destroys what was staged. `TestGapARefusedOverwriteDisplacesAnUnfinishedJob` shows it.

**Test.** `TestAJobThatIsRefusedForItsLinksDoesNotKeepTheLocation` in `internal/location`.

**Cost.** One more read for a command that finds a claim.
