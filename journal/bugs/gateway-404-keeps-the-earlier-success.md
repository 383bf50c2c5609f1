# A gateway's 404 to a `HEAD` left the earlier `_SUCCESS` standing over the files that replaced its own

**How it showed.** An independent review answered one `HEAD` of `_SUCCESS` with a bare 404 during `--overwrite`. The job took it for removed, replaced the files, and failed.

**Cause.** Only for a `HEAD` did a 404 without S3's request id count as the store's word. A gateway's 200 also counted as the description of an object, and its HTML page as word that a write or a removal had been carried out.

**Fix.** Such a 404 is confirmed by a `GET`, whose reply has a body. A 200 to a `HEAD` needs an object's headers, and an HTML page with none of S3's is no answer to any request.

**Test.** `TestAGatewaysReplyDoesNotSayThatAnObjectWasWrittenOrIsGone` in `store`.

**Cost.** One more request for an absent object, on a store that sends no request ids.
