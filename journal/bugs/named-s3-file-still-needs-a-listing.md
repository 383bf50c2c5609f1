# A named S3 file still needed a listing in a program, and in `verify`

Without the right to list, a Python program's declared file was refused, and so was `verify` of a join of an earlier job's files.

**Found by.** An independent test of [the first fix](named-s3-file-needs-a-listing.md).

**Cause.** A declared input is listed as a store of its own. `verify` listed the folder of a job's files, to see that none is missing.

**Fix.** A store that is one object is found by its name if the listing is denied. `verify` then goes by the named files.

**Limit.** A join of only some of a job's files still needs the listing, which shows that the output is whole.

**Test.** `TestANamedFileNeedsNoRightToList` in test/stores.
