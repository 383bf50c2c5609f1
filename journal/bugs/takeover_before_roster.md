# After a takeover, a first roster that could not fill kept its workers waiting for 20 minutes

**How it showed.** An independent review replaced the coordinator of a job whose quota had no place for its last worker. Without the takeover that job fails
after a minute.

**Cause.** A new coordinator could not tell whether the roster had ever been full, so it never applied that limit.

**Fix.** It knows that the roster has been full if the log has a save since the command began, or if a survivor's hello says so. Otherwise the minute applies.

**Test.** `TestATakeoverDoesNotLengthenTheWaitForTheFirstRoster`. `TestATakeoverDoesNotShortenTheWaitForTheQuota` holds the other side.

**Review.** If the coordinator and all workers were lost before a command's first save, their successors got the minute too, which [failed jobs that were exact before](early-resignation-shortens-an-outage.md).
Now it is also enough that the log or the command shows a worker for each rank in this run.

**Cost.** One more field in the hello. If all those and the command die before the first save, a standby may find nothing of the workers in the log, and then allows only the minute.
