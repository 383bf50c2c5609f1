# A wide table was read again for each slab

Workers of 256 MiB read a table of 60 columns 12.5 times over, in 20,710 requests, and on S3 such a job did not end for minutes.

**Found by** an independent test of the limits.

**Cause.** If a dictionary and a page of every column did not fit, the reader decoded as many rows as did, one column at a time. For each such slab it fetched every dictionary again, and walked from the chunk's first page. So the cost grew with the square of a row group's size.

**Fix.** The reader takes a band of columns that fit, reads it once, and writes it to a scratch object with a row group for each slab. A slab then takes one request for each band. See [the design](../wide-row-groups.md), which has the other options.

**Cost.** Those rows are uploaded once and fetched twice, and take room in the output location until the job ends. A rank gives no row while it spills, which it does for up to 64 slabs at once. The 60 columns are now read 1.3 times, in 2,762 requests.

**Open.** Python's `r.read` and the coordinator's samples do not spill. They fetch the pages again for each slab, though a band at a time.

**Tests.** `TestPagesThatDoNotFitTogetherAreFetchedOnceAndSpilled`, `TestBatchesAreTheSameWithASpillAndWithColumnsThatWaitTogether`, `TestRowsOfVeryUnequalSizesComeBackFromASpill`, `TestASpillThatFailsIsNoDamageToTheFile`,
and with real workers `TestARowGroupWhosePagesDoNotFitTogetherIsNotReadAgainAndAgain`.
