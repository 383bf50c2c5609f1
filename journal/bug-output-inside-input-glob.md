# An output was accepted although the input's glob would find its files

**How it showed.** An independent review joined `data/*/part-*.parquet` into `data/joined`. The output became a part of the table.

**Cause.** The glob was tried on the one name `part.parquet`, which no output has, and on no partition.

**Fix.** It is tried on the names that the job's first ten ranks give their files in its first ten rounds, in the job's partitions, with the values that the glob asks for.

**Test.** `TestBadInputIsRefusedByName` in `join`, with three globs that are refused and two that are not.

**Cost.** None. A glob that picks only later ranks or rounds, or a part of the job's random id, is still not seen to match.

**Open.** `TestGapAGlobThatFindsOnlyALateRanksOutputIsNotRefused` shows that. Refusing every glob that could match some name would refuse exact jobs, such as one on `*2024*.parquet`, which a job's id can match.
