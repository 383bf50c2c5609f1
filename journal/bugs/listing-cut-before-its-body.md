# A page of a listing that had no body was taken for the last, and files were left out of the join

**How it showed.** An independent review cut the second page of a listing after its XML declaration. The job committed 1,000 of 1,200 rows with status 0.

**Cause.** The SDK returns no error for a 200 whose body is empty or is a gateway's HTML page, and a missing `IsTruncated` was read as false. The listings of uploads and of parts did the same.

**Fix.** All three go through `requestPage`, which asks again unless the page says that it is the last, or where the next begins. Four relatives are now asked for again too: a 404 with neither S3's body nor its request id (for a `HEAD`, [once a `GET` has not confirmed it](gateway-404-keeps-the-earlier-success.md)), an object's bytes with none of an object's headers, a whole object whose reply has no length and is not of the size that a `HEAD` gives, and a new upload with no id.

**Test.** `TestAListingEndsOnlyWhereTheStoreSaysSo` and `TestOnlyTheStoresOwnWholeReplyIsAnObject` in `store`.

**Cost.** An endpoint that is no S3 server, and answers 404 to everything, now fails after a minute instead of at once.
