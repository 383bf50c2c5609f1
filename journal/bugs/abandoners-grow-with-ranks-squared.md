# An entry of the log grew with the square of the ranks, if many of them left their rows.

**How it showed.** It was found by reading. If every rank of a lookup has no room for its keys, each abandons its requests to all the others. Who found it was not recorded.

**Cause.** Each rank's checkpoint lists the ranks that abandoned a stream to it, its report lists those that it has not answered, and one entry holds all checkpoints. At 4,000 ranks those are 32 million numbers, and over 100 MB. No limit refuses that, but whoever reads the log must hold it.

**Fix.** The entry names each abandoner once, which is all that the check of a saved round needs. The report has one bit for each rank. That still grows, to under 3 MB for all of 4,000 ranks.

**Test.** `TestASaveNamesEachAbandonerOnce` and `TestAResultNamesThousandsOfUnheardRanksInLittleRoom`.

**Cost.** The join's report of a round has another form. Only the build that wrote it reads it.

**Review.** No version had to be raised, though any build may resume a join. A round's reports go only to the `Plan` of the coordinator that got them, and are logged in one entry with the plan that it made of them. The one report that a checkpoint holds has no unheard ranks. And a replacement takes its abandoners from its own milestone, not from the log.
