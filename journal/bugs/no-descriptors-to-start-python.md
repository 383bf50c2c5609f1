# In the largest full mesh, a worker had too few descriptors to start Python again, and the job failed.

**How it showed.** We gave 8 workers 32 descriptors each, which leaves as many beside the links as 1,024 do at 1,000 ranks. They wrote to S3, and had connected to three relays.
When a death made them redo a round, one after another failed with "too many open files", and the job with them. It was not run at 1,000 ranks.

**Cause.** A round that is given up ends its Python process. To start the next takes nine descriptors for a moment, and the links, the relays and the store's idle connections had left fewer.

**Fix.** The store's idle connections are closed before Python is started. The same job then finished, and only the workers that were killed were replaced.

**Test.** `TestTheStoresIdleConnectionsMakeRoomForStartingPython` in `internal/python`.

**Cost.** A few handshakes with the store after a round is given up. `store.Client` has one more public method. With three relays, only two descriptors are left then, and [more rendezvous use those up](many-rendezvous-leave-python-no-descriptors.md).
