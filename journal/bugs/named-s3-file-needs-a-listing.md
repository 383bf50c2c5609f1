# A file on S3 is refused without the right to list it, even if an `@FILE` names it

A named S3 file was refused if its bucket allowed reads but no listing.

**Found by.** An independent review of the promises.

**How it showed.** pyarrow read the file, and Lockstep said "permission denied".

**Cause.** `stores.stat` finds one object by a listing, and never tries `HeadObject`.

**Open.** No fix has been tried yet.

**Test.** [Its script](../../test/known/testdata/named-s3-file-needs-a-listing.py) is expected to fail.
