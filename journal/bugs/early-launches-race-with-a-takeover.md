# The first launches read the coordinator's settings while one was being written

The race detector failed a test of the coordinator, because signing a ticket copied the whole `Config` just as `Takeover` was cleared.

**Found by** our own tests under the race detector, before any release had it. The launches do not use that field, so no job was harmed.

**Cause.** Tickets came to be signed with the id of their run, by a method that takes `Config` by value. The first launches run beside the takeover, which cleared the field.

**Fix.** The field is cleared before the first launch, and never written again.

**Test.** `TestATakeoverThatGivesUpOnTheStoreFailsTheJobUnlessItIsAStandbys`, with `-race`.
