# After a takeover, a first roster that could not fill kept its workers waiting for 20 minutes

**How it showed.** An independent review replaced the coordinator of a job whose quota had no place for its last worker. Without the takeover that job fails
after a minute.

**Cause.** A new coordinator could not tell whether the roster had ever been full, so it never applied that limit.

**Fix.** It knows that the roster has been full if the log has a save since the command began, or if a survivor's hello says so. Otherwise the minute applies.

**Test.** `TestATakeoverDoesNotLengthenTheWaitForTheFirstRoster`. `TestATakeoverDoesNotShortenTheWaitForTheQuota` holds the other side.

**Cost.** One more field in the hello. If the coordinator and all workers die before a command's first save, their successors get the minute too, and not the
round's timeout.
