# In a bucket with versions on versitygw, an overwrite removed the earlier output and could never finish

`--overwrite` swapped the files and then failed with "the request's condition does not hold". The location had no `_SUCCESS`, and every repeat failed alike.

**Found by** a test of [locked files](overwrite-destroys-half-of-a-protected-output.md) on versitygw 1.8.0 with `--versioning-dir`. It takes no lock. MinIO and SeaweedFS 4.18 are not affected.

**Cause.** That server keeps the ETag of an object that has become a delete marker, and judges `If-None-Match` by it. So a key that was deleted cannot be created again, and `_SUCCESS` is such a key.

**Fix.** The trial that precedes a removal has a spare object. If that has a version, the job deletes it and creates it again. If the server refuses, the job fails with the earlier output whole, and says to write to a new location or to a bucket without versions.

**Not chosen.** To publish `_SUCCESS` with no condition there, which would let a late job replace a finished one's. To delete the earlier `_SUCCESS` with all of its versions, which the bucket is meant to keep. To refuse the bucket for every job, since a new location works.

**Cost.** One look for each overwrite on S3, and two more requests in a bucket with versions. The failure comes only once the job has run.

**Test.** `TestATrialFindsAServerThatTakesADeleteMarkerForAnObject` in `store/internal/s3store`.
