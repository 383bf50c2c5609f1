# On MinIO and versitygw, repeated emptyings can leave an empty location refused

**How it showed.** Our own simulation of a location found it. A job stops while it publishes, and its location is emptied. Two later jobs each stop while they read its inventory, and the location is emptied after each. The next job is refused, with the key of the uploads to abort. If the first job's own successor has read one copy, one later job is enough.

**Cause.** The inventory must outlive an emptying, so it is made of uploads. An upload can be read only by completing it. That makes it an object, which the next emptying deletes.

**Open.** On MinIO one such job used to be enough; there are two copies now. No number of copies closes the gap: a reader may die between completing a copy and reading it, so it cannot be made to put one back. Without the list, nothing shows which uploads could still appear under the next `_SUCCESS`, and refusing is the only safe answer.

**Test.** `TestGapThreeEmptyingsCanLeaveALocationRefusedOnMinIO` in `internal/location` shows the gap. `TestALocationThatIsEmptiedTwiceIsRightAndThreeTimesRightOrRefused` there holds the rest.

**Cost.** None.

**Tries that failed.** We looked for a list that reading does not use up. Of an unfinished upload a store shows only its key, and the numbers, sizes and hashes of its parts. MinIO finds a key only for
somebody who knows it already, and parts would need a request for every few bytes of a list that has over a hundred for each file. We did not build that.

We also thought of keeping the list in an object outside the location, which no emptying would take. But a job changes nothing outside its location, and often has no right to.
