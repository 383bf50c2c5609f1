# A job could write below another output's partition, or into one whose `_lockstep` was gone

**How it showed.** An independent review wrote to `OUT/chrom=chr1/extra`, and to `OUT/chrom=chrX` of an output that had only its files and `_SUCCESS`. Both added rows under that `_SUCCESS`.

**Cause.** The search upwards stopped at the first directory that was not `name=value`, and knew an output only by its claim.

**Fix.** Every directory above that has a partition on the way down is looked at, by the name given and by the name without links, for a claim or a job's `_SUCCESS`. One that may not be read is passed over, but no longer one for which the store did not answer. The outer job's last listing also looks into every directory below it, and passes over only another job's location outside its partitions.

**Test.** `TestNoLocationLiesInAnotherOutputsPartition` and `TestSuccessIsPublishedOnlyOverItsOwnList` in `internal/location`.

**Cost.** Two requests for each `name=value` in the location's name.
