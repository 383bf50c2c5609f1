# A report did not count handovers that began just before their coordinator was lost

**How it showed.** The report's `handovers` was less than the number of `retired` events, in jobs whose coordinator was killed right after one. The output was exact. Who found it was not recorded.

**Cause.** A worker is asked to hand over at once, and the log gets that with its next entry.

**Fix.** The command counts each rank's retirements and tells the next coordinator, which adds those that the log lacks, [as it does for replacements](replacements-before-the-first-save-are-not-counted.md).

**Test.** `TestAHandoverIsCountedOnceWhetherOrNotItWasLogged` and `TestALaterCoordinatorIsToldHowManyWorkersEachRankHasHad`.

**Cost.** A takeover's configuration has the new field `retirements`, of about two bytes for each rank. A standby sees no events, so it [can still miss one](workers-that-nobody-can-tell-of.md).
