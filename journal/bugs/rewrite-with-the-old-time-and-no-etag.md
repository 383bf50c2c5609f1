# A file without an ETag could be rewritten with its size and time

On a server that has no ETag for it, an input that was replaced by another of the same size and time passed for the old one.

**How it showed.** It was known from [the first fix](input-without-etag.md). An independent review used `cp -p` behind versitygw: a finished job was reported with the old rows, and a running one mixed both versions.

**Cause.** Such a file was known by its size and time alone.

**Fix.** It is also known by the hash of its footer. That is in the job's identity and in its plans, and each read of the file is followed by one of the footer.

**What else was weighed.** We first hashed every block as the job was submitted, and compared each read with those. That was exact, but read the whole table on the coordinator: a filter for one chromosome fetched 117% of its table, where under 10% is promised, and three tests of that promise failed. Refusing such files would end jobs that are right.

**Cost.** Only for files without an ETag: a request for the footer after each read, and one for each file when a command is repeated. Planning uses the footers that the listing read.

**Test.** `TestAnInputThatIsRewrittenWithItsSizeAndTimeMakesAnotherJob`, `TestEveryReadOfAFileWithoutAnETagNoticesAnotherFooter`.

**Since then.** A job with such an input is resumed or reported [only by its run id](../the-caller-names-the-run.md): `TestOnlyTheSameRunIDReportsAJoinOfAFileWithoutAnETag`.

**Python programs.** Their inputs need not be Parquet, and were still known by size and time, so a step that opened one itself mixed two versions. Each look at the inputs, before the job and after a round, now hashes the last 64 KiB of such an object.
That costs the coordinator a request for each of them in each round: twenty empty rounds on 2,000 such files of 70 kB took 9.7 s on a local server, and 1.4 s before. `test_an_object_with_no_etag_is_not_known_by_its_size_and_time_alone`.

**Limit.** Within one run, a rewrite that also keeps the footer, with every chunk's size and bounds, or those 64 KiB, still passes: `TestGapAFileWithoutAnETagCanChangeBehindItsFooter`. Any byte that is not read may be the one that changed, so only reading all of them can tell, which is the try above.
