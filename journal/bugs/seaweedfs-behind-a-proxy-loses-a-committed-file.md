# SeaweedFS behind a proxy lost a committed file

Behind a proxy that replaces the `Server` header, a job passed its recheck, and its file was unreadable after the store's next vacuum.

**Found by** an independent test on SeaweedFS 4.53, with a part that was held up for 20 s and a slow filer. The manual had told users to pass the header on.

**Cause.** [The earlier fix](seaweedfs-lost-files-at-a-vacuum.md) took every server for safe unless it called itself SeaweedFS. It also took any 503 for the store's refusal of a part, though a proxy sends that after it has passed the part on.

**Fix.** A part is sent twice only to servers that are known to replace it: Amazon's S3, MinIO, versitygw and LocalStack. MinIO usually runs behind nginx, so it is also known by the form of its upload ids. A 500 or a 503 is a refusal only if it is the store's own. A server that calls itself SeaweedFS is not believed on a 500 either. On other servers no completion is hedged either, since a proxy may repeat a part by itself.

**A try that failed.** We first marked such uploads as having a late part after their first part, which refused every second part. A test of rechecks caught it.

**A second** took every 500 for a part that may land. An independent test of the fix then failed jobs on an unknown server with four such replies for `_SUCCESS`, or three for a checkpoint. Now the store's own 500 ends the try, and those two uploads, whose bytes are at hand, are begun again for as long as a request would be tried (`TestAnUnknownServersFailuresDoNotFailAWrite`, `TestUploadsOfSuccessThatGoUnansweredAreWaitedOut`).

**Not chosen.** To take a failed copy in the recheck for damage. No upload with two copies of a part is published there any more. To know versitygw by its ids too: they are plain UUIDs, which any server may have.

**Cost.** On a server that we do not know, and on versitygw behind such a proxy, a slow part holds up its round, and a lost reply to one costs its worker.

**Tests.** `TestSeaweedFSIsNeverSentAPartThatItMayHaveAlready` and `TestAServerThatIsKnownToReplaceAPartGetsItsHedge` in `store/internal/s3store`.

**Later.** A part was still sent again after [the store's own 503, or its 500 behind a proxy](seaweedfs-stores-a-part-that-it-has-failed.md).
