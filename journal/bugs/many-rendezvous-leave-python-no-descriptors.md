# In the largest full mesh, many rendezvous leave a worker too few descriptors to start Python again

**How it showed.** We gave 8 workers 32 descriptors each, [which stands for 1,000 ranks](no-descriptors-to-start-python.md), and killed a worker and then the coordinator. With up to six rendezvous no other worker was lost, nor with five and three standbys.
With seven, two were replaced for "too many open files". With eight the job failed. No relay was in use. Each that is takes one descriptor as a rendezvous does, and that mesh connects to three at most, so by count four rendezvous can be too many.

**Cause.** A worker keeps a connection to every rendezvous, and the budget counts one. It does not count Python, which takes nine descriptors to start. A standby takes none for longer than the search for a coordinator.

**Open.** It takes `--topology full` or `--require-direct`, since the default is the grid from 500 ranks. To count Python and every rendezvous would refuse jobs that run today, and to start Python with fewer descriptors would only move the limit. We have tried neither.

**Test.** `many-rendezvous-leave-python-no-descriptors.py` in `test/known`. It holds the death back for 3 s: a worker dials all but the first rendezvous a second late, and a job that had ended by then showed nothing.

**Cost.** None.
