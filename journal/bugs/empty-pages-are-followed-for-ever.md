# A listing never ends if the store sends empty pages with new tokens without end

**How it showed.** An independent review scripted such a store. No real one is known to do it.

**Cause.** Each page is a whole answer that says where the next begins, and so counts as progress. A round that lists ends at `--round-timeout`. A job's first listing, its planning and its publishing
end after ten times that, or after an hour if that is more. `status` and `verify` have no timeout, and end with Ctrl-C.

**Fix.** A listing of objects, uploads or parts fails, and says why, once it has had only empty pages for five times as long as its caller would wait for an outage. That is five minutes for `status` and `verify`, and five times `--round-timeout` for a job.

**Cost.** Amazon S3 sends the same pages for as long as it passes over deleted objects, and its tokens cannot be read. So a sound listing now fails if it takes that long to pass over one run of them. The message says to let those expire. We first left the bug open for that reason.
A limit on the number of pages would not do, since a store chooses how much it passes over for each.

**Test.** `TestEmptyPagesAreFollowedOnlyForAsLongAsTheCallerHasPatience` in `store`.
