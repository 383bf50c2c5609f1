# A removal is fenced before the look that allows it

**The problem.** A job looks at its claim and its log, and then removes files. Three bugs were a pause between the two: [in a directory](bugs/late-unlink-removes-the-next-success.md),
[on MinIO](bugs/late-delete-removes-the-next-success-on-minio.md) and [with restored files](bugs/paused-overwrite-empties-a-restored-output.md). The first two had a mechanism each, for `_SUCCESS` only, and
both began after the job's own look. The third stayed open: a restored object has its old name and ETag, so no condition on a delete tells it from the one that was listed.

**The rule.** The remover opens a fence, then looks, and removes only through the fence. Every job closes all fences before it publishes `_SUCCESS`, and has by then written a claim or a log entry.
So a look that came before is fenced, and one that comes after fails. `remove` in `internal/location` is the one place that removes a visible file.

| Option | Verdict |
|---|---|
| Look again just before the delete | What we had. It only moves the pause |
| A presigned delete of 2 s, and nobody waits | Reasoned only. A quick job and a restore fit into 2 s, and a slow link never gets a delete through |
| The same, and every job waits 2 s | What MinIO had: a small overwrite took 2.5 s for 0.6. A longer lease for a slow link is unknown to the job that waits |
| Backdate an ordinary signature | What MinIO had. It depends on how much skew the server allows, and was applied only if a header named MinIO |
| An object that announces the lease | Not built. An emptying deletes it, which is one of the cases |
| **An unfinished upload that announces the lease** | Chosen. It outlives an emptying, its key tells the length, and every store lists an exact key. The remover aborts it once each of its deletes is answered, so as a rule nobody waits |
| In a directory, a lock | A frozen holder would stop every takeover |
| **In a directory, one bin for the whole removal** | Chosen. A rename into a directory that is gone fails, with no clock |

The lease ends at a time that is read from the store's `Date` header, so our own clock may be off. That header is cut to seconds and may be cached, which is why the first lease is 4 s and not 2.
Each lease that proves too short is followed by one four times as long. In a model, deletes that take 25 s and a gateway that dates its replies 10 minutes early both get through.

**Cost.** Removing 1,000 small files, in turns, in milliseconds, on a busy machine. The fenced runs include closing the fences, and not the job's look.

| Store | Plain | Fenced |
|---|---|---|
| A directory | 133, 171, 153, 171, 129, 160 | 245, 186, 162, 248, 187, 143 |
| versitygw | 52, 70, 52 | 53, 50, 53 |
| MinIO | 166, 196, 213 | 159, 203, 193 |

On S3 a removal takes two more requests, and an overwrite has two removals. Every job lists one more key, beside the publishing of its files. A job that follows one which died as it removed waits 6 s.
So does a remover whose delete got no answer, and every job in a location where a remover could not abort its upload. On MinIO the wait of 2 s has gone.

**What went wrong.** A signer given as an option of one operation was silently not used, and the deletes were not presigned. The test with a held request showed it.
Two things were seen by reading: a transport's error quotes the URL, which now has the session's token, so that is cut off; and renaming a file onto another link to itself does nothing, so the bin is emptied after each file.

**What is left.** A server that accepts a delete and stalls, and LocalStack, which checks no signature: `TestGapALateRemovalThatTheStoreAcceptsCanTakeALaterSuccess`. Files that are restored on S3 while a lease is running, with no job finished in between, are
still an unfinished `--overwrite`'s to remove. None of this has run on Amazon's S3.

**Tests.** `TestAnOverwriteThatIsPausedAtAnyStepRemovesNothingOfARestoredOutput` in `internal/location`, `fence_test.go` in both of `store`'s back ends, and on versitygw and MinIO
`TestARemovalThatIsHeldOnItsWayIsRefusedOnceTheFencesAreClosed` in `test/conformance`.

## An independent review

Real commands were stopped at each of the last 120 requests of an overwrite on versitygw and on MinIO, with that request held on its way, and in a directory just before each file's rename. Another command finished, the first output was restored, and the first command woke.
Once a job had begun, no restored file was lost in 401 runs, some with `--recheck never`. A command that was paused before its log's first entry replaced the restored output with a whole one of its own, in 16 runs. We thought that it could not be told from one that is started late, but [it can](bugs/paused-overwrite-replaces-a-later-output.md).

Temporary credentials worked on MinIO. So did deletes that take 6 s (an overwrite of 38 s), and credentials that may not abort uploads (7.4 s, where 767092a9 took 3.1). Four things did not:

| Found | Now |
|---|---|
| MinIO refuses a late batch with status 200 and an error for each key, which the model did not. It was tried again and again under the same lease. Behind a gateway that is 5 minutes slow, the job failed after 84 s, with no `_SUCCESS` | It counts as late, and the job takes 3 s |
| In the model, a gateway whose clock is fast made the lease longer than anybody waits, and a restored object went | The first lease goes by the earlier of that clock and ours. Not the later ones, or a machine that is over 17 minutes slow could never remove |
| A signature was a minute old from the start, so a policy that limits `s3:signatureAge` to a minute denied every overwrite | It is 30 s old |
| A policy against presigned requests gave only "Access Denied", and in the model a batch that was denied key by key took a minute and blamed an outage | Both fail at once, and name the policy. The earlier output is still whole then |

Whether Amazon's S3 takes these requests is still not tried. Its users report that it takes a backdated presigned URL, and a presigned `DeleteObjects` whose checksum header is signed, as ours is.

## Refusing the location while a delete has no answer

To close the gap of a server that stalls, we tried having `CloseFences` fail if a lease is still announced after it has run out. Four tests of `store` then failed, each with a remover that was held up or had died, and whose delete could no longer be accepted.
The store looks the same in those cases as in the stall. So any coordinator that is killed while it removes files would stop its job, with the earlier `_SUCCESS` gone, until an operator cleared the mark. Nor could the operator tell whether a delete is still to come. It was not kept.
LocalStack, where every late delete is accepted, is [now refused](bugs/localstack-empties-a-committed-file.md).
