# A listing never ends if the store sends empty pages with new tokens without end

**How it showed.** An independent review scripted such a store. No real one is known to do it.

**Cause.** Each page is a whole answer that says where the next begins, and so counts as progress. A round that lists ends at `--round-timeout`. A job's first listing, its planning and its publishing
end after ten times that, or after an hour if that is more. `status` and `verify` have no timeout, and end with Ctrl-C.

**Open.** Amazon S3 sends the same pages for as long as it passes over deleted objects, and its tokens cannot be read. So any limit would also fail a sound listing of a prefix from which enough has been deleted.

**Test.** `TestGapEmptyPagesWithNewTokensAreFollowedForEver` in `store`, which is expected to fail.
