# A sort that spills can fail if a rare key has very wide rows

A spilling sort failed on a key that had few rows but many bytes.

**Found by.** An independent test of the real command.

**How it showed.** Three values had 400 rows of 100 KB each, among 4M narrow rows, on workers of 128 MiB. The job failed after 86 rounds.

**Cause.** The sample is drawn by rows and not by bytes, and only keys that were drawn are spread. Each further division uses the same sample, as with [long keys](long-sort-keys-that-begin-alike.md).

**Fix.** A part that does not fit, and has half as much again as its share, becomes a sort of its own. Its samples are drawn by bytes, so the wide rows' key is drawn often and gets a range of places.

**Rejected.** Drawing by bytes from the start would have every sort read all columns for its sample.

**Cost.** One more reading of such a part.

**Test.** `TestASortDividesRowsThatItsFirstSamplesCannotTellApart`.
