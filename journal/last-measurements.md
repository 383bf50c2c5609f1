# Measuring the redesign on many machines

## The questions, before the first cluster

1. Does the full job finish on the new engine? It has not run since 159cb22, and one machine can hold only a sixtieth of it.
2. Who deletes the chunks that [a vacuum lost](bugs/seaweedfs-lost-files-at-a-vacuum.md)? It showed on 64 machines, and not on one or five.
3. Did the change to the listing take 2.5 s off the scale model?

All three need 1,000 workers, and so 64 machines. Five rehearse the scripts first.
