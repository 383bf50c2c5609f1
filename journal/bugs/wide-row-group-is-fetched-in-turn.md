# A wide row group was fetched one small request after another

A join of 140 MB in 100 columns on S3, as pyarrow writes it by default, had not ended after 90 s, where the same rows in small row groups took 8.

**Found by** an independent test of the limits. The workers were idle, and made 7,000 requests of about 40 KB.

**Cause.** A row group that was not fetched whole had 8 MiB of windows for all its columns, whatever the memory. A page was then several windows long, and the reader waited for each, one column after another.
And a share that did not fit the room for downloads was cut into eight waves even within one row group, each of which fetched its dictionaries again.

**Fix.** The columns wait together, the rest of a page comes in one request, windows take the room that the pages leave, and waves do not cut a row group for that reason. See [the design](../wide-row-groups.md), which also has the tries that failed.

**Cost.** Up to an eighth of the room for pages is compressed pages on their way, and two thirds of what the pages leave is windows. The job now takes 7.5 s against 5.4.

**Tests.** `TestTheColumnsOfAWideRowGroupWaitTogetherAndOnceForEachPage`, which took 1,200 requests for 80 pages, `TestARowGroupThatIsTooLargeToFetchAheadIsNotCutIntoWavesForThat`, `TestADictionaryIsFetchedOnlyForRowsThatUseIt`, `TestSmallPagesAreHoppedOverOnlyOnASlowLink` and
`TestARowGroupOfManySmallChunksComesInOneRequestThoughItExceedsTheWindow`. `bench/run wide` has the times.
