# Measuring the redesign on many machines

## The questions, before the first cluster

1. Does the full job finish on the new engine? It has not run since 159cb22, and one machine can hold only a sixtieth of it.
2. Who deletes the chunks that [a vacuum lost](bugs/seaweedfs-lost-files-at-a-vacuum.md)? It showed on 64 machines, and not on one or five.
3. Did the change to the listing take 2.5 s off the scale model?

All three need 1,000 workers, and so 64 machines. Five rehearse the scripts first.

| At 835bd5d0, one run each | Seconds | |
|---|--:|---|
| The scale model with the burst | 20.1 | b816a44 took 18.1. 5.6 s passed before the round opened, against 3.7 |
| The full job | 136.2 | Verified, with nobody replaced. Plain TCP gave the median machine only 154 MB/s |

The full job showed two things that no smaller run had.

- **123 ranks discarded their output when 99.8% of all rows were done,** and three leftover rounds took 18 s. A rank's progress counted the bytes that it had sent, resent parts too.
  With a tenth resent it seemed to be through ten seconds early, and then to stall. The client now counts resent bytes apart.
- **The build ended at 32 s,** though 98% of its rows were read at 6 s. A few build files were late, while all other ranks downloaded 250 GB ahead.

`gen` took 210 s with its recheck, and the scratch copies left the store without room for another bucket, so b816a44's full job did not run. `bench/machines` now generates without it.

## The question before the second cluster

Do the changes for [1,000 ranks](README.md#the-join) and the count of resent bytes end the leftover rounds, and how does the full job stand against b816a44 on the same machines?
There is still time to act on the answer.
