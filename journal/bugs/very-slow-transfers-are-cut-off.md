# Transfers fail if each gets only about a kilobyte a second

**How it showed.** On a fake clock, seven whole objects that shared 64 kbit/s failed with "the store stopped answering". [Five succeed](hedges-starve-a-slow-link.md). Who found it was not recorded.

**Cause.** A try that moves less than 32 KiB in 30 s is cut off as silent, and a call does not wait for the others to leave the link to it.

**Fix.** The floor is for all of a client's tries of one kind together. After a second without progress, a try needs only 32 KiB divided by their number. So they must still move a kilobyte a second between them, and a store that drips bytes is still given up.
Nothing changes for a try that gets 32 KiB a second.

**Not tried.** We had thought that a fix must run fewer transfers at once. That needs a second window, and a rule to open it again.

**Cost.** Such a link now carries hedges where the transfers failed before. On the fake clock, 7, 16, 32 and 100 transfers took 2.7, 1.9, 1.0 and 1.1 times as long as their bytes need, in one run each.
A whole process that gets under a kilobyte a second still takes that for an outage, which docs/store.md states as a limit.

**Test.** `TestTransfersThatStarveEachOtherAllEnd` in `store` fails without the fix. `TestAStoreThatDripsToEveryTransferIsGivenUp` guards the floor.
