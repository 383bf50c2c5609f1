# Stores that we did not grow up with

The rules of [a location](whose-location.md) were tested on versitygw and on our own model of S3. Two other servers broke them.

## MinIO lists an upload only under its exact key

A new job destroys what old ones have staged, and on MinIO it found nothing. An old job that had read its claim woke and
put its files under the new job's `_SUCCESS`. The new job cannot guess their keys, and the log that has them was deleted.

| Option | Why not |
|---|---|
| Refuse MinIO unless a flag says that no earlier job runs | Everyone would always give the flag |
| List with no prefix, which MinIO answers for the whole bucket | Its source shows that the answer comes from one node's memory. A restart or a second node hides uploads |
| Stage as ordinary objects, and publish by copying | Writes the output twice |
| Leave a marker while publishing, and refuse a location that has one | Exact, but a job that was killed then blocks its location until someone aborts an upload |
| **A marker that leads to a list of the uploads** | Taken |

None of the first four was built. Only unfinished uploads outlive `aws s3 rm`, so the list is one too, and its reader must publish it first.
That makes it an object, which a second emptying can delete. The seal tells that case, which is refused, from a list that was never staged.

A job learns whether it needs an inventory by looking for one of its files by a prefix, while it reads its claim. So on S3 no request
waits for another that did not before. On MinIO publishing takes about 14 more in a row, counted from the code.

## S3 never completes an upload whose key has held an object since it began

LocalStack follows a recording of AWS in this. `--overwrite` staged `_SUCCESS` while it removed the old one, and then retried the
409 for a minute. It now stages afterwards, beside the files. The store reports such an upload as gone, and `_SUCCESS` is then staged once more.

## A copy of a claim can land in an emptied location

A hedge's loser for claim 2 outranked the next job's claim 1. Waiting for losers before exiting, or not hedging claims, would
only make that rarer, since a request that timed out can land too. So a claim names the job of the one before it, and is void without it.

A first claim has none to name. So a job writes an empty object before it, and a claim that is alone in a location may be passed over.
That is one more request in a row before the first log entry. We first relied on the test of create-once, which is written beside the
claim, and the simulator found two submitters that both failed: one had passed over the other's claim.

## Smaller differences

MinIO and LocalStack have no conditional delete, so `RemoveVersion` looks first. MinIO has its own code for a wrong checksum, which we took for final.
