# An input that its server lists without an ETag could be replaced unnoticed

**How it showed.** An independent review put tables into the directory that versitygw serves. After one was replaced, the old output was reported as finished,
and a running job mixed rows of both versions.

**Cause.** An object's version was its ETag alone, and an empty one was never compared.

**Fix.** Such an object's version is its size and time. Every read compares them with those in its answer, since no condition can ask for them.

**Test.** `TestAnObjectWithoutAnETagIsPinnedByItsSizeAndTime` in store.

**Review.** Such a server gives times in seconds, so a rewrite of the same size within the second of the one before was still missed. A listing that has so young
an object now lets that second pass before anything is read: `TestAnObjectWithoutAnETagIsPinnedThoughItWasWrittenJustNow`.

**Cost.** That listing takes a second longer. Such a server shows nothing of a rewrite that keeps the size and sets the old time again.
