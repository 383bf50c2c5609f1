# A reader began as its round ended

The race detector failed `TestOthersFinishTheRowsOfADeadWorker` once, in a full run of the tests. The jobs' rows were right.

A fetch for another rank's buckets outlives its step. It had seen that its round still lasted, and was starting a reader, when the next round began to wait for the
last one's readers. So that wait could miss one. The new round now passes through the cache's mutex first, and `Filling.Start` too begins nothing once its round has ended.
No test forces this order: the window is a few instructions under one lock.
