# A glob left out a night that had not finished

`nights/*/p?1/*.parquet` read the finished nights and passed over one whose job had failed, with status 0.

**Cause.** An unfinished location has no files to match, so we guess whether the glob is meant for it. The guess took a step for a partition only if it had an `=`, and for a file only if it matched one made-up name.
So it also missed `*-depth1.parquet`, `part-0000[1-9]*` and `{first/p=0,second/p=0}/*`.

**Fix.** The guess is turned round. A step with a wildcard may be the output's, unless it is a file's name that begins or ends as none of a job's does, such as `in*.parquet` or `*.csv`. A choice with a slash is tried one way at a time.

**What else was weighed.** Trying the names found in finished nights on the unfinished one is exact where it applies. It says nothing if another program wrote those nights.

**Cost.** `data/*/raw*/*.parquet` is refused while `data/out` is unfinished, since that job could write `raw=1/`. `verify` keeps the old guess: it is not asked about a job that was refused.

**Test.** `TestAGlobOfPartitionsIsRefusedIfALocationHasYetToPublishThem`.
