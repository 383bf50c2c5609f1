# Transfers fail if each gets only about a kilobyte a second

**How it showed.** On a fake clock, seven whole objects that shared 64 kbit/s failed with "the store stopped answering". [Five succeed](hedges-starve-a-slow-link.md). Who found it was not recorded.

**Cause.** A try that moves less than 32 KiB in 30 s is cut off as silent, and a call does not wait for the others to leave the link to it.

**Open.** Without such a floor, a store that drips bytes would hold a call for ever, and a lower one only moves the limit. A fix has to run fewer transfers at once when they starve each other. That was not tried.

**Test.** `TestGapTransfersThatGetAKilobyteASecondEachAreCutOff` in `store`, which is expected to fail. It has sixteen transfers, so that chance plays no part.
