# In the largest full mesh, many rendezvous leave a worker too few descriptors to start Python again

**How it showed.** We gave 8 workers 32 descriptors each, [which stands for 1,000 ranks](no-descriptors-to-start-python.md), and killed a worker and then the coordinator. With up to six rendezvous no other worker was lost, nor with five and three standbys.
With seven, two were replaced for "too many open files". With eight the job failed. No relay was in use. Each that is takes one descriptor as a rendezvous does, and that mesh connects to three at most, so by count four rendezvous can be too many.

**Cause.** A worker keeps a connection to every rendezvous, and the budget counts one. It does not count Python, which takes nine descriptors to start. A standby takes none for longer than the search for a coordinator.

**Fix.** A full mesh uses only the first rendezvous that it has descriptors for: three at 1,000 ranks, and one more for each rank fewer.
To count them and refuse would have refused jobs that run today, and to start Python with fewer descriptors would only move the limit.
The job above, with nine rendezvous, then succeeded in three runs of three. It was not run at 1,000 ranks.

**Test.** `TestOnlyTheLargestFullMeshesDoWithoutSomeRendezvous` in `internal/net/mesh`.

**Cost.** Such a job waits while its first three rendezvous are all down, even if a fourth is up.
