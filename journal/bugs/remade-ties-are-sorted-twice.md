# Ties that were made again were sorted twice

An `ORDER BY` with many ties and a large `LIMIT`, resumed with more memory in a leftover round, committed some rows twice and lost as many, with status 0.

**Who found it.** An independent review of the engine.

**Cause.** The ends of a morsel's batches [depended on the worker](remade-groups-do-not-add-up.md). `Top` sorts and lets out its rows between batches, so they then came in another order. `Place` deals equal keys to buckets by the order in which they come. A row that a finished bucket had went to a leftover bucket too, and another went to neither. Each bucket got as many rows as before, so the counts added up.

**Fix.** Batches now [depend on the plan alone](../a-morsel-is-its-plan.md). And rows get their places before the `Top`, in an order that no batch changes, so a row has one bucket whatever the `Top` does.

**A try that failed.** We first spooled the `Top`'s rows before placing them. That is right too, but costs a step and a trip through the store.

**Cost.** Such a sort also finds a place for the rows that its `Top` then drops. It was not measured.

**Test.** `TestAMorselThatIsMadeAgainWithOtherMemoryCoresAndBatchesIsTheSame`, and `TestRowsArePlacedBySamplesBeforeATopReordersThem`.
