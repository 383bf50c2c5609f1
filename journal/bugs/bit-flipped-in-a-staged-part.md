# A bit that changed in a staged part on the server's disk was committed with status 0

**How it showed.** An independent review flipped one on versitygw's disk. The README had put such a store outside the promises.

**Cause.** The server computes a part's checksums as the part arrives. The completion compares only those, and nothing read the bytes again.

**Fix.** `Publish` reads the object back and compares its hash with the writer's, before there is a `_SUCCESS`. A damaged file is withdrawn and made again. This is done on every S3 server but Amazon's, which is documented to check what is on its disks; that has not been tested. S3 does not return a part of an unfinished upload, so the damaged file is visible, with no `_SUCCESS` over it, until it is withdrawn. For the same reason `--overwrite` has [removed the earlier `_SUCCESS`](overwrite-withdraws-success-before-damage-shows.md) by then. Damage after the reading is beyond any writer, and `lockstep verify` finds it.

**Test.** `TestAPublishedFileIsReadBackToItsLastByte` and `TestAPartDamagedOnTheServersDiskFailsItsPublishingAndItsDownload` in `test/conformance`, and the fault scenario `staged-file-corrupt-on-s3`.

**Cost.** The coordinator reads the whole output once, in 64 MiB of memory, and again after a takeover or a rollback. Reading 1 GiB back from versitygw over loopback took 0.5 to 0.6 s on a busy machine. Over a network its link is the limit: 100 GB at 10 Gbit/s would take at least 80 s.

**Review.** Any host under `amazonaws.com` counted as Amazon's S3, so a server on an EC2 machine or behind a load balancer was not read back. Only S3's own names count now: `TestOnlyAmazonsOwnStoreIsTrustedWithItsDisks`. And publishing was given up after ten times `--round-timeout`, or an hour if that is more, however steadily it read, and each resume began again. That limit now begins again with each range that is read and each file that is published: `TestReadingBackIsNotGivenUpWhileItGetsOn`.

**Tries that failed.** A checksum of the whole object with the completion: [the servers compare it with the recorded ones](../staging-output.md#what-s3-does-not-check). A copy inside the store was not tried: it would write the output a second time, and whether a copy computes its checksum from the bytes is up to the server.
