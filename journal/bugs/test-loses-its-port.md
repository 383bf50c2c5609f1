# A test failed now and then because another process took the port that it had chosen

**How it showed.** On a busy machine, the lab host of our own test `TestIdleConnectionsCannotLockALabHostOut` ended with "address already in use". Another job's rendezvous had the port.

**Cause.** The tests of the command and of Lambda found a free port, closed it, and only then started what would listen there.

**Fix.** `command.FreeAddress` keeps the port bound until the test ends, with a socket that never listens. The Python tests and the known issues' scripts do the same. No test's limits or assertions changed.

**Test.** `TestAFreeAddressIsGivenToNobodyElseAndCanBeListenedOn`.

**Cost.** None. Only Linux lets a port be held in that way.
