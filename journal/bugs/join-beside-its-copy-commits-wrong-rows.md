# A join beside a copy of itself commits wrong rows

A full join that was resumed beside a copy of its location, through one rendezvous, could write right rows that have a partner as having none.

**Who found it.** An independent review of the core. It showed in one pair of runs in 10 to 100, with status 0.

**Cause.** The two runs' workers had the same names, and linked. Once one run had had a late rank, their rounds differed. An owner then set its match flags by the other run's keys, and believed that it had heard all of its own.

**Fix, cost and tests.** Those of [job-takes-replies-from-its-copy](job-takes-replies-from-its-copy.md): two runs have different names on the network and in the keys of their objects.
