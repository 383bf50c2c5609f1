# A sort that spills can fail if a rare key has very wide rows

A spilling sort failed on a key that had few rows but many bytes.

**Found by.** An independent test of the real command.

**How it showed.** Three values had 400 rows of 100 KB each, among 4M narrow rows, on workers of 128 MiB. The job failed after 86 rounds.

**Cause.** The sample is drawn by rows and not by bytes, and only keys that were drawn are spread. Each further division uses the same sample, as with [long keys](long-sort-keys-that-begin-alike.md).

**Open.** No fix has been tried yet.

**Test.** [Its script](../../test/known/testdata/slow/sort-cannot-divide-a-rare-key-of-wide-rows.py) is expected to fail. `make known` runs it.
