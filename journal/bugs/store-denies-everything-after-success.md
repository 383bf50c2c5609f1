# The command exits with 1 if the store denies every request from the moment that `_SUCCESS` appears

**How it showed.** An independent review had a proxy pass on the completion of `_SUCCESS`, and answer 403 to all that followed, as when credentials are revoked.
The output was committed, and the command failed with "publishing the output: ... permission denied". It does so at b816a44 too.

**Cause.** The answer to a completion is not believed until the object has been looked at and, except on Amazon's S3, read back. Both were denied.

**Open.** All that the command has is that answer, and it proves too little: versitygw says "done" of an upload that it is [still completing](slow-completion-lands-after-success.md),
and a `_SUCCESS` that is damaged shows only when it is read. To believe it would give status 0 without a committed output, so that was not tried.
Nothing is lost: once the store allows it, the same command exits with 0.

**Test.** `store-denies-everything-after-success.py` in `test/known`, which is expected to fail.

**Since then.** The status is still 1, but the command [says that it cannot tell](../giving-up.md#a-command-that-cannot-tell) whether the job has succeeded, and the script requires that.
