# With `--compress off` on a slow link, workers with short lives did little but load their partitions

**How it showed.** In our own fault tests, drawn seed 1799135824039 needed about 150 s of its 180, even after [its rounds grew faster](rounds-that-are-mostly-loading.md). It runs two jobs with lives of 15 s and links of 12 Mbit/s.

**Cause.** A partition was saved as its frames had come, so the flag for rows between workers also left the checkpoint uncompressed. Loading it took 6.7 s.
That left too little life for a second round, so all workers handed over after each round, and their successors loaded it again.

**Fix.** On a link that is known to be slow, a worker compresses the frames that it saves, if their senders have not. A checkpoint could hold such frames before, so no format changes.

**Test.** `TestOnASlowLinkAPartitionIsSavedCompressedThoughTheShuffleIsNot` in `join`. The seed took 148 s before and 88 s after, in one run each on a busy machine.

**Cost.** With `--compress off` on such a link, build rows are decoded twice and compressed once.
